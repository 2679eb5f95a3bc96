#include "base/units.h"

#include <gtest/gtest.h>

namespace ramvol {
namespace {

TEST(Units, ParsesSizesInAnyLetterCase) {
  EXPECT_EQ(parse_size("0").value(), 0);
  EXPECT_EQ(parse_size("4096").value(), 4096);
  EXPECT_EQ(parse_size("010").value(), 10);
  EXPECT_EQ(parse_size("4KiB").value(), 4096);
  EXPECT_EQ(parse_size("4k").value(), 4096);
  EXPECT_EQ(parse_size("2gib").value(), 1ULL << 31);
  EXPECT_EQ(parse_size("2GB").value(), 2'000'000'000);
  EXPECT_EQ(parse_size("1.5 MIB").value(), 3 << 19);
  EXPECT_EQ(parse_size("9223372036854775807").value(), (1ULL << 63) - 1);
}

TEST(Units, RefusesMalformedAndOverflowingSizes) {
  for (const char* text : {"", "GiB", "-1", "+1", " 1", "1.5", "0.1KiB", ".5GiB", "1e3", "0x10",
                           "2GiBs", "1GiB1", "9223372036854775808", "18446744073709551617",
                           "8192PiB", "340282366920938463463374607431768211457PiB"}) {
    const auto size = parse_size(text);
    ASSERT_FALSE(size) << text;
    EXPECT_EQ(size.error().code, ErrorCode::kInvalidArgument);
  }
}

TEST(Units, ParsesDurations) {
  EXPECT_EQ(parse_duration("0").value(), 0s);
  EXPECT_EQ(parse_duration("15").value(), 15s);
  EXPECT_EQ(parse_duration("0.25").value(), 250ms);
  EXPECT_EQ(parse_duration("250MS").value(), 250ms);
  EXPECT_EQ(parse_duration("1h30m").value(), 90min);
  EXPECT_EQ(parse_duration("7d").value(), 7 * 24h);
}

TEST(Units, RefusesMalformedAndOverflowingDurations) {
  for (const char* text :
       {"", "s", "-1s", "1h30", "1y", "inf", "0.5ns", "36501d", "99999999999999999999999s"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

TEST(Units, FormatsForDisplay) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size(1536), "1.5 KiB");
  EXPECT_EQ(format_size((1 << 20) - 1), "1 MiB");
  EXPECT_EQ(format_size(~0ULL), "16 EiB");
  EXPECT_EQ(format_duration(85us), "85us");
  EXPECT_EQ(format_duration(1500ms), "1.5s");
  EXPECT_EQ(format_duration(150s), "2m30s");
  EXPECT_EQ(format_duration(48h), "2d");
}

}  // namespace
}  // namespace ramvol
