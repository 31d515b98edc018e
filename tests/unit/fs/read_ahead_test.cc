#include "file_system_fixture.h"

namespace gyrefs::fs {
namespace {

// Nodes 0 and 1 write alternating records of one file, and node 2 reads them.
class ReadAheadTest : public FileSystemFixture {
 protected:
  static constexpr uint64_t kRecordCount = 24;
  static constexpr uint64_t kRecordSize = 300 * kKiB;

  // The sizes of the records vary by up to `size_variation`.
  void write_records(uint64_t size_variation = 0) {
    for (uint64_t index = 0; index < kRecordCount; ++index) {
      const uint64_t offset = records_.empty() ? 0 : records_.back().end;
      records_.push_back({offset, offset + kRecordSize + size_variation * (index * index % 7) / 6});
      write_record(index, 'a');
    }
  }

  std::string make_contents(uint64_t index, char version) const {
    return fmt::format("{:<{}}", fmt::format("{}{}", version, index), records_[index].get_length());
  }

  void write_record(uint64_t index, char version) {
    nodes_[index % 2].write(inode_, records_[index].begin, make_contents(index, version));
  }

  void close_writers() {
    for (TestNode* node : {&nodes_[0], &nodes_[1]}) {
      const FileHandle file = node->get_handle(inode_);
      EXPECT_OK(node->run([&](FileSystem& fs) { return fs.close(file); }));
    }
    simulator_.run_for(100ms);
  }

  // Returns true if the read took no time, because its mappings and its data were cached. Then lets the
  // read-ahead finish.
  bool read_record(uint64_t index, char version = 'a') {
    const FileHandle file = nodes_[2].get_handle(inode_);
    const Range range = records_[index];
    const TimePoint start_time = simulator_.get_time();
    const auto data =
        nodes_[2].run([&](FileSystem& fs) { return fs.read(file, range.begin, range.get_length()); });
    const bool was_cached = simulator_.get_time() == start_time;
    EXPECT_TRUE(concatenate_buffers(data.value()).get_view() == make_contents(index, version))
        << "record " << index;
    simulator_.run_for(50ms);
    return was_cached;
  }

  const InodeId inode_ = nodes_[0].create_file("file");
  std::vector<Range> records_;
};

TEST_F(ReadAheadTest, SequentialReaderIsServedAheadRightAfterTheWritersClose) {
  write_records();
  close_writers();
  for (uint64_t index = 0; index < kRecordCount; ++index) EXPECT_EQ(read_record(index), index > 0) << index;
}

TEST_F(ReadAheadTest, StridedReaderIsServedAheadAndLoadsOnlyItsRecords) {
  write_records();
  close_writers();
  for (uint64_t index = 1; index < kRecordCount; index += 3)
    EXPECT_EQ(read_record(index), index > 7) << index;
  EXPECT_LT(simulator_.get_counter_total("disk_read_bytes"), (kRecordCount / 3 + 1) * kRecordSize);
}

TEST_F(ReadAheadTest, ReaderOfOneWritersUnequalRecordsIsServedAheadAndLoadsOnlyThose) {
  write_records(100 * kKiB);
  close_writers();
  uint64_t cached_count = 0;
  uint64_t byte_count = 0;
  for (uint64_t index = 1; index < kRecordCount; index += 2) {
    cached_count += read_record(index);
    byte_count += records_[index].get_length();
  }
  // The first two reads show the pattern, and the first read in each further region is not predicted.
  EXPECT_GE(cached_count, kRecordCount / 4);
  EXPECT_LT(simulator_.get_counter_total("disk_read_bytes"), byte_count + kRecordSize);
}

TEST_F(ReadAheadTest, ReadAheadOfTheNextWriteHidesNoLaterWrite) {
  write_records(100 * kKiB);
  simulator_.run_for(3s);
  uint64_t index = 1;
  for (; simulator_.get_counter_total("probe_read_ahead_of_next_write") == 0; index += 2) {
    ASSERT_LT(index + 2, kRecordCount);
    read_record(index);
  }
  write_record(index, 'b');
  read_record(index, 'b');
}

TEST_F(ReadAheadTest, IrregularReadsOfSeveralWritersAreNotReadAhead) {
  write_records(100 * kKiB);
  close_writers();
  for (uint64_t index = 1; index < kRecordCount; index += 3) EXPECT_FALSE(read_record(index)) << index;
  EXPECT_EQ(simulator_.get_counter_total("probe_read_ahead_of_next_write"), 0);
}

TEST_F(ReadAheadTest, ReadAheadWithoutATokenRevokesNothingAndHidesNoLaterWrite) {
  write_records();
  for (TestNode* node : {&nodes_[0], &nodes_[1]}) {
    const FileHandle file = node->get_handle(inode_);
    EXPECT_OK(node->run([&](FileSystem& fs) { return fs.flush(file); }));
  }
  read_record(10);
  const uint64_t revoke_count = simulator_.get_counter_total("revoke_count");
  read_record(11);
  EXPECT_GE(simulator_.get_counter_total("disk_read_bytes"), 3 * kRecordSize);
  write_record(12, 'b');
  EXPECT_EQ(simulator_.get_counter_total("revoke_count"), revoke_count + 1);
  read_record(12, 'b');
}

TEST_F(ReadAheadTest, SmallSequentialReadsBesideWritersShareTokenRequestsAndSeeEachWrite) {
  constexpr uint64_t kReadSize = 4 * kKiB;
  constexpr uint64_t kReadCount = 1024;
  write_records();
  const FileHandle file = nodes_[2].get_handle(inode_);
  const auto count_requests = [this] {
    return nodes_[2].get_process().get_environment().metrics.get_counter("token_request_count");
  };
  const uint64_t initial_request_count = count_requests();
  for (uint64_t index = 0; index < kReadCount; ++index) {
    const uint64_t offset = index * kReadSize;
    // The reader holds a token for most of these bytes already.
    const bool is_overwritten = index % 32 == 31;
    if (is_overwritten) nodes_[index / 32 % 2].write(inode_, offset + 100, "new");
    const auto data = nodes_[2].run([&](FileSystem& fs) { return fs.read(file, offset, kReadSize); });
    EXPECT_EQ(concatenate_buffers(data.value()).get_view().substr(100, 3), is_overwritten ? "new" : "   ");
  }
  EXPECT_LT(count_requests() - initial_request_count, kReadCount / 8);
}

TEST_F(ReadAheadTest, EndsWhereAnotherHandleBeganUntilTheReaderPassesThatOffset) {
  constexpr uint64_t kBoundary = 5 * kMiB;
  constexpr uint64_t kFileSize = 18 * kMiB;
  for (uint64_t offset = 0; offset < kFileSize; offset += kMiB)
    nodes_[0].write(inode_, offset, std::string(kMiB, 'a'));
  close_writers();
  const auto count_fetched_mib = [&](FileHandle file, Range range) {
    const uint64_t initial_size = simulator_.get_counter_total("disk_read_bytes");
    for (uint64_t offset = range.begin; offset < range.end; offset += kMiB) {
      EXPECT_OK(nodes_[2].run([&](FileSystem& fs) { return fs.read(file, offset, kMiB); }));
      simulator_.run_for(50ms);
    }
    return (simulator_.get_counter_total("disk_read_bytes") - initial_size) / kMiB;
  };
  const FileHandle second_file =
      nodes_[2].run([&](FileSystem& fs) { return fs.open(inode_, OpenMode::kReadable); }).value();
  // The cache keeps only the last 8 MiB of this run.
  EXPECT_EQ(count_fetched_mib(second_file, {kBoundary, kFileSize}), 13);
  const FileHandle first_file = nodes_[2].get_handle(inode_);
  EXPECT_EQ(count_fetched_mib(first_file, {0, kBoundary}), 5);
  EXPECT_GT(count_fetched_mib(first_file, {kBoundary, kBoundary + kMiB}), 1);
}

TEST(AccessPatternTest, WindowFollowsTheRateOfTheReader) {
  for (const auto& [interval, expected_size] : {std::pair(200ms, 4 * kMiB), std::pair(1ms, 32 * kMiB)}) {
    AccessPattern pattern;
    TimePoint now;
    uint64_t max_size = 0;
    for (Range range{0, kMiB}; range.end < 200 * kMiB;
         range = {range.end, range.end + kMiB}, now += interval) {
      for (const Range& planned : pattern.plan_read_ahead(range, kGiB, kGiB, now).file_ranges)
        max_size = std::max(max_size, planned.end - range.end);
    }
    EXPECT_EQ(max_size, expected_size);
  }
}

}  // namespace
}  // namespace gyrefs::fs
