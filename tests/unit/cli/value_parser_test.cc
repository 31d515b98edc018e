#include "cli/value_parser.h"

#include <gtest/gtest.h>

namespace gyrefs::cli {
namespace {

TEST(ValueParserTest, ParsesSizes) {
  EXPECT_EQ(*parse_size("47008"), 47008);
  EXPECT_EQ(*parse_size("4GiB"), 4 * kGiB);
  EXPECT_EQ(*parse_size("16 mib"), 16 * kMiB);
  EXPECT_EQ(*parse_size("2G"), 2 * kGiB);
  EXPECT_EQ(*parse_size("3TB"), 3'000'000'000'000);
}

TEST(ValueParserTest, RejectsInvalidSizes) {
  for (const char* text : {"", "GiB", "-1", "1.5GiB", "4GiBs", "4XB", "8192PiB", "99999999999999999999"}) {
    EXPECT_FALSE(parse_size(text).ok()) << text;
  }
}

TEST(ValueParserTest, FormatsSizesExactly) {
  EXPECT_EQ(format_size(4 * kGiB), "4GiB");
  EXPECT_EQ(format_size(1536 * kMiB), "1536MiB");
  EXPECT_EQ(format_size(47008), "47008B");
  EXPECT_EQ(format_size(0), "0B");
}

TEST(ValueParserTest, ParsesDurations) {
  EXPECT_EQ(*parse_duration("10s"), 10s);
  EXPECT_EQ(*parse_duration("0.5s"), 500ms);
  EXPECT_EQ(*parse_duration("1m30s"), 90s);
  for (const char* text : {"", "10", "-1s", "inf", "10 seconds", "99999999999h"}) {
    EXPECT_FALSE(parse_duration(text).ok()) << text;
  }
}

TEST(ValueParserTest, ParsesAddresses) {
  EXPECT_EQ(*parse_address("storage-1.lab:7100"), (Address{"storage-1.lab", 7100}));
  EXPECT_EQ(*parse_address("[::1]:65535"), (Address{"::1", 65535}));
  EXPECT_EQ(*parse_address("127.0.0.1", /*requires_port=*/false), (Address{"127.0.0.1", 0}));
  for (const char* text : {"", "host", "host:", ":7100", "host:0", "host:65536", "::1:7100", "a b:1"}) {
    EXPECT_FALSE(parse_address(text).ok()) << text;
  }
}

}  // namespace
}  // namespace gyrefs::cli
