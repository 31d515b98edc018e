#include "fuse/channel/conversions.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "fuse/channel/query.h"
#include "simulator/assertions.h"

namespace gyrefs::fuse {
namespace {

TEST(ConversionsTest, PreservesTimesBeforeAndAfter1970) {
  for (const WallTime time : {-1'500'000'000L, -1L, 0L, 1'700'000'000'123'456'789L}) {
    const fuse_attr encoded = encode_attributes({.modification_time = time}).attr;
    EXPECT_LT(encoded.mtimensec, 1'000'000'000);
    const fuse_setattr_in input{.valid = FATTR_MTIME, .mtime = encoded.mtime, .mtimensec = encoded.mtimensec};
    EXPECT_EQ(decode_attribute_changes(input).modification_time, time);
  }
}

TEST(ConversionsTest, ClampsTimesOutOfRange) {
  const fs::AttributeChanges changes = decode_attribute_changes(
      {.valid = FATTR_ATIME | FATTR_MTIME, .atime = uint64_t{1} << 63, .mtime = INT64_MAX});
  EXPECT_LT(changes.access_time, -9'000'000'000'000'000'000);
  EXPECT_NE(changes.access_time, fs::AttributeChanges::kCurrentTime);
  EXPECT_GT(changes.modification_time, 9'000'000'000'000'000'000);
}

TEST(ConversionsTest, PreservesLockRanges) {
  for (const uint64_t last_byte : {uint64_t{19}, fs::kMaxFileSize}) {
    const token::FileLock lock = decode_lock(1, {.lk = {.start = 10, .end = last_byte, .type = F_WRLCK}});
    EXPECT_EQ(lock.range, (Range{10, last_byte == 19 ? 20 : kInfinity}));
    EXPECT_EQ(lock.mode, token::TokenMode::kWrite);
    EXPECT_EQ(encode_lock(lock).lk.end, last_byte);
  }
  EXPECT_EQ(encode_lock(std::nullopt).lk.type, F_UNLCK);
}

TEST(ConversionsTest, EncodesOnlyDirectoryEntriesThatFit) {
  const std::vector<fs::DirectoryEntry> entries{
      {"a", 2, S_IFREG, 1}, {"123456789", 3, S_IFDIR, 2}, {"c", 4, 0, 3}};
  EXPECT_EQ(encode_directory_entries(entries, 71).size(), 32);
  const std::string encoded = encode_directory_entries(entries, 72);
  EXPECT_EQ(encoded.size(), 72);
  EXPECT_EQ(encoded.substr(32 + FUSE_NAME_OFFSET, 9), "123456789");
}

TEST(ConversionsTest, AnswersSizeQueryOfExtendedAttribute) {
  EXPECT_EQ(make_sized_reply("abc", 0)->front().get_view(),
            get_structure_bytes(fuse_getxattr_out{.size = 3}));
  EXPECT_ERROR(ERANGE, make_sized_reply("abc", 2));
  EXPECT_EQ(make_sized_reply("abc", 3)->front().get_view(), "abc");
}

TEST(QueryTest, FormatsCountersAndPercentiles) {
  Metrics metrics;
  metrics.get_counter("write_count") = 3;
  metrics.get_histogram("read_latency").record(250us);
  const auto statistics = nlohmann::json::parse(format_statistics(metrics));
  EXPECT_EQ(statistics["write_count"], 3);
  EXPECT_EQ(statistics["read_latency"]["count"], 1);
  EXPECT_EQ(statistics["read_latency"]["p99_us"], 250);
}

TEST(QueryTest, RejectsOtherFileSystem) {
  EXPECT_EQ(query_mount("/proc", kStatisticsAttribute).status().message(), "/proc is not a GyreFS mount");
}

}  // namespace
}  // namespace gyrefs::fuse
