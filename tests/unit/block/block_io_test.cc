#include "block/block_io.h"

#include <gtest/gtest.h>

#include <optional>
#include <vector>

#include "base/error.h"

namespace ramvol {
namespace {

// Keeps the callbacks of its writes.
struct PendingVolume final : VolumeIo {
  [[nodiscard]] AttachmentInfo get_info() const override { return {}; }
  void write_async(WriteBatch /*batch*/, Callback<WriteResult> callback) override {
    callbacks.push_back(std::move(callback));
  }
  void read_async(ReadRequest /*request*/, Callback<ReadResult> /*callback*/) override {}
  void release_async(Callback<void> /*callback*/) override {}
  Result<void> check_attachment() override { return {}; }

  std::vector<Callback<WriteResult>> callbacks;
};

// Nothing stands for success, in the arguments and in the result.
std::optional<ErrorCode> write_two_chunks(std::optional<ErrorCode> first_code,
                                          std::optional<ErrorCode> second_code) {
  PendingVolume volume;
  const std::vector<std::byte> data(2 * kBlockChunkBytes);
  std::optional<Result<void>> result;
  write_blocks(volume, /*offset=*/0, data, [&](Result<void> value) { result = std::move(value); });
  std::size_t index = 0;
  for (const std::optional<ErrorCode> code : {first_code, second_code}) {
    volume.callbacks.at(index++)(code ? make_error(*code, "") : Result<WriteResult>());
  }
  return result.value() ? std::nullopt : std::optional(result->error().code);
}

TEST(BlockIo, RefusesAWriteOnlyIfNoChunkMayBeApplied) {
  using enum ErrorCode;
  EXPECT_EQ(write_two_chunks({}, {}), std::nullopt);
  EXPECT_EQ(write_two_chunks(kExpired, kExpired), kExpired);
  EXPECT_EQ(write_two_chunks({}, kExpired), kUnknownOutcome);
  EXPECT_EQ(write_two_chunks(kNoSpace, kUnknownOutcome), kUnknownOutcome);
  EXPECT_EQ(write_two_chunks(kUnknownOutcome, kExpired), kUnknownOutcome);
}

}  // namespace
}  // namespace ramvol
