#include "base/bytes.h"

#include <gtest/gtest.h>

#include <vector>

namespace ramvol {
namespace {

TEST(Crc32c, HasTheStandardCheckValue) {
  EXPECT_EQ(compute_crc32c(to_bytes("123456789")), 0xe3069283);
}

// Short and long inputs take different code.
TEST(Crc32c, IsTheSameForEverySplitOfTheInput) {
  std::vector<std::byte> input(600);
  for (std::size_t index = 0; index < input.size(); ++index) {
    input[index] = static_cast<std::byte>(index * 167 + 13);
  }
  const Bytes bytes = input;
  for (std::size_t offset = 0; offset <= bytes.size(); ++offset) {
    ASSERT_EQ(compute_crc32c(bytes.subspan(offset), compute_crc32c(bytes.first(offset))),
              compute_crc32c(bytes))
        << "offset=" << offset;
  }
}

}  // namespace
}  // namespace ramvol
