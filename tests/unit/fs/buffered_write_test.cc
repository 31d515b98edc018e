// A write to a buffered file may return from memory. After a crash, a read then returns it or fails, and
// synced bytes are never affected.

#include <sys/stat.h>

#include "file_system_fixture.h"
#include "simulation/kernel_sizes.h"

namespace gyrefs::fs {
namespace {

// `writer_` is the metanode of the file, and `reader_` never fails.
class BufferedWriteTest : public FileSystemFixture {
 protected:
  static constexpr uint64_t kBlockSize = 1000;

  BufferedWriteTest() : FileSystemFixture(Config().expulsion_timeout) {}

  void TearDown() override {
    simulator_.get_network().heal_all();
    EXPECT_THAT(run_fsck(), testing::IsEmpty());
  }

  InodeId create_buffered_file() {
    EXPECT_OK(
        writer_.run([](FileSystem& fs) { return fs.set_attributes(kRootInode, {.is_buffered = true}); }));
    return writer_.create_file("file");
  }
  void write_block(uint64_t index, char value) {
    writer_.write(inode_, index * kBlockSize, std::string(kBlockSize, value));
  }
  // Writes the blocks 0 to 3, of which the last two are buffered.
  void start_buffering() {
    const uint64_t old_count = count_buffered_writes();
    for (uint64_t index = 0; index < 4; ++index) write_block(index, 'a');
    ASSERT_EQ(count_buffered_writes(), old_count + 2);
  }
  // Returns the value of the block's bytes, '!' after EIO, and '?' for any other result.
  char read_block(TestNode& node, uint64_t index) const {
    const Result<std::string> data = node.try_to_read(inode_, {index * kBlockSize, (index + 1) * kBlockSize});
    if (has_error(data, EIO)) return '!';
    return data.ok() && !data->empty() && *data == std::string(kBlockSize, data->front()) ? data->front()
                                                                                          : '?';
  }
  std::string read_blocks(Range indexes) {
    std::string values;
    for (uint64_t index = indexes.begin; index < indexes.end; ++index) values += read_block(reader_, index);
    return values;
  }
  Status flush_file(TestNode& node, FlushCause cause = FlushCause::kFsync) const {
    return node.run([=, file = node.get_handle(inode_)](FileSystem& fs) { return fs.flush(file, cause); });
  }
  auto make_append(TestNode& node, char value) const {
    return [=, file = node.get_handle(inode_)](FileSystem& fs) {
      return fs.append(file, Buffer::copy_from(std::string(kBlockSize, value)));
    };
  }
  Attributes get_attributes(InodeId inode) {
    return reader_.run([=](FileSystem& fs) { return fs.get_attributes(inode); }).value();
  }
  uint64_t count_buffered_writes() const { return simulator_.get_counter_total("buffered_write_count"); }
  void crash_writer() { writer_.get_process().crash(CrashKind::kPowerLoss); }
  void run_lapse() {
    const Incarnation incarnation = writer_.get_incarnation();
    simulator_.get_network().isolate(writer_.get_host());
    wait_until([&] { return get_view().get_state(incarnation) == cluster::MemberState::kRecovered; });
    simulator_.get_network().heal_all();
    wait_until([&] { return simulator_.get_counter_total("resumption_count") > 0; });
  }

  TestNode& writer_ = nodes_[0];
  TestNode& reader_ = nodes_[2];
  const InodeId inode_ = create_buffered_file();
};

TEST_F(BufferedWriteTest, NewInodesInheritTheWriteModeOfTheirDirectory) {
  const auto create_inode = [&](InodeId directory, const std::string& name, uint32_t mode) {
    return reader_.run([=](FileSystem& fs) { return fs.create(directory, name, {.mode = mode}); })->inode;
  };
  const auto set_mode = [&](InodeId inode, bool is_buffered, Credentials caller = {}) {
    return reader_.run(
        [=](FileSystem& fs) { return fs.set_attributes(inode, {.is_buffered = is_buffered}, caller); });
  };
  const InodeId directory = create_inode(kRootInode, "directory", S_IFDIR | 0777);
  const InodeId first_file = create_inode(directory, "first", S_IFREG);
  EXPECT_ERROR(EPERM, set_mode(directory, false, {.user_id = 1000, .privileges = Privileges()}));
  EXPECT_ERROR(ENOTDIR, set_mode(first_file, false));
  ASSERT_OK(set_mode(directory, false));
  const InodeId second_file = create_inode(directory, "second", S_IFREG);
  EXPECT_TRUE(get_attributes(first_file).is_buffered);
  EXPECT_FALSE(get_attributes(second_file).is_buffered);
  for (uint64_t offset = 0; offset < 10; ++offset) writer_.write(second_file, offset, "d");
  EXPECT_EQ(count_buffered_writes(), 0);
}

TEST_F(BufferedWriteTest, OtherNodeSeesTheSizeAndTheBytes) {
  start_buffering();
  const Attributes old_attributes = get_attributes(inode_);
  EXPECT_EQ(old_attributes.size, 4 * kBlockSize);
  write_block(3, 'b');
  EXPECT_GT(get_attributes(inode_).modification_time, old_attributes.modification_time);
  EXPECT_EQ(read_blocks({0, 5}), "aaab?");
}

TEST_F(BufferedWriteTest, WriterReadsAnOverwriteOfABatchThatIsBeingLogged) {
  start_buffering();
  // The first call is large, so its batch is logged while the second one is open.
  writer_.write(inode_, 4 * kBlockSize, std::string(40 * kBlockSize, 'b'));
  write_block(5, 'c');
  simulator_.run_for(1s);
  EXPECT_EQ(read_block(writer_, 4), 'b');
  EXPECT_EQ(read_block(writer_, 5), 'c');
}

TEST_F(BufferedWriteTest, CrashLeavesALostRangeUntilItIsOverwritten) {
  start_buffering();
  crash_writer();
  EXPECT_EQ(read_blocks({0, 4}), "aa!!");
  const uint64_t size = get_attributes(inode_).size;
  EXPECT_GE(size, 4 * kBlockSize);
  EXPECT_LE(size, 4 * kBlockSize + 64 * kKiB);
  reader_.write(inode_, 2 * kBlockSize, std::string(kBlockSize, 'r'));
  EXPECT_EQ(read_blocks({0, 4}), "aar!");

  for (TestNode& node : nodes_) node.shut_down();
  const fsck::FsckReport report = run_checker(simulator_, /*repairs=*/false);
  ASSERT_EQ(report.damaged_files.size(), 1);
  EXPECT_EQ(report.damaged_files[0].path, "/file");
  EXPECT_THAT(report.damaged_files[0].ranges, testing::ElementsAre(Range{3 * kBlockSize, size}));
}

TEST_F(BufferedWriteTest, TrimmingOfTheLogKeepsTheIntent) {
  for (const uint64_t index : {0, 1}) write_block(index, 'a');
  // This flushes the records before the intent.
  ASSERT_OK(writer_.truncate_file(inode_, 2 * kBlockSize));
  write_block(2, 'a');
  simulator_.run_for(10s);
  crash_writer();
  EXPECT_EQ(read_blocks({0, 3}), "aa!");
}

TEST_F(BufferedWriteTest, CrashHidesALoggedWriteThatWasOverwrittenInMemory) {
  start_buffering();
  writer_.write(inode_, 4 * kBlockSize, std::string(40 * kBlockSize, 'b'));
  simulator_.run_for(1s);
  write_block(5, 'c');
  crash_writer();
  EXPECT_EQ(read_block(reader_, 5), '!');
}

TEST_F(BufferedWriteTest, TimerMakesTheWritesDurable) {
  simulator_.get_config().flush_interval = 100ms;
  start_buffering();
  simulator_.run_for(200ms);
  crash_writer();
  EXPECT_EQ(read_blocks({0, 5}), "aaaa?");
}

TEST_F(BufferedWriteTest, DurableWritesToASharedFileDoNotDeferTheTimer) {
  simulator_.get_config().flush_interval = 100ms;
  reader_.write(inode_, 5000 * kBlockSize, "r");
  // The grants for a quiet file are wide, which buffering needs.
  simulator_.run_for(6s);
  write_block(6000, 'b');
  write_block(6000, 'c');
  for (uint64_t index = 0; index < 4; ++index) write_block(index, 'a');
  ASSERT_EQ(count_buffered_writes(), 4);
  simulator_.run_for(200ms);
  crash_writer();
  EXPECT_EQ(read_blocks({0, 4}), "aaaa");
}

TEST_F(BufferedWriteTest, TimerMakesTheWritesDurableWhileTheFlushOfASharedFileIsDeferred) {
  simulator_.get_config().flush_interval = 100ms;
  // The write of reader_ splits the token of writer_ into two ranges.
  writer_.write(inode_, 2 * kGiB, "w");
  reader_.write(inode_, kGiB, "r");
  writer_.write(inode_, 2 * kGiB, "w");
  ASSERT_OK(flush_file(writer_, FlushCause::kClose));
  start_buffering();
  const auto count_flushes = [&] { return writer_.get_process().get_metrics().get_counter("flush_count"); };
  const uint64_t old_flush_count = count_flushes();
  simulator_.run_for(200ms);
  ASSERT_EQ(count_flushes(), old_flush_count);
  crash_writer();
  EXPECT_EQ(read_blocks({0, 4}), "aaaa");
}

TEST_F(BufferedWriteTest, FsyncOnAnotherNodeFailsUntilTheLostRangeIsOverwritten) {
  ASSERT_OK(flush_file(reader_));
  start_buffering();
  crash_writer();
  EXPECT_ERROR(EIO, flush_file(reader_));
  EXPECT_ERROR(EIO, flush_file(nodes_[1]));
  EXPECT_OK(flush_file(reader_, FlushCause::kClose));
  const uint64_t size = get_attributes(inode_).size;
  reader_.write(inode_, 0, std::string(size - 1, 'r'));
  EXPECT_ERROR(EIO, flush_file(reader_));
  reader_.write(inode_, size - 1, "r");
  EXPECT_OK(flush_file(reader_));
}

TEST_F(BufferedWriteTest, FsyncOnAnotherNodeFailsUntilTheLostRangeIsTruncated) {
  start_buffering();
  run_lapse();
  EXPECT_ERROR(EIO, flush_file(reader_));
  ASSERT_OK(reader_.truncate_file(inode_, 2 * kBlockSize + 1));
  EXPECT_ERROR(EIO, flush_file(reader_));
  ASSERT_OK(reader_.truncate_file(inode_, 2 * kBlockSize));
  EXPECT_OK(flush_file(reader_));
}

TEST_F(BufferedWriteTest, CloseMakesTheWritesDurable) {
  start_buffering();
  ASSERT_OK(flush_file(writer_, FlushCause::kClose));
  crash_writer();
  EXPECT_EQ(read_blocks({0, 5}), "aaaa?");
}

TEST_F(BufferedWriteTest, FsyncOnAnotherNodeMakesTheWritesDurable) {
  start_buffering();
  ASSERT_OK(flush_file(reader_));
  crash_writer();
  EXPECT_EQ(read_blocks({0, 5}), "aaaa?");
}

TEST_F(BufferedWriteTest, FsyncAfterAnOpenWithoutARecallMakesTheWritesDurable) {
  nodes_[1].get_handle(inode_);
  start_buffering();
  const uint64_t old_count = simulator_.get_counter_total("query_without_recall_count");
  reader_.get_handle(inode_);
  ASSERT_GT(simulator_.get_counter_total("query_without_recall_count"), old_count);
  ASSERT_OK(flush_file(reader_));
  crash_writer();
  EXPECT_EQ(read_blocks({0, 5}), "aaaa?");
}

TEST_F(BufferedWriteTest, OverwriteOfSyncedBytesIsDurable) {
  start_buffering();
  ASSERT_OK(flush_file(writer_));
  for (const uint64_t index : {0, 1, 2}) write_block(index, 'b');
  crash_writer();
  EXPECT_EQ(read_blocks({0, 5}), "bbba?");
}

TEST_F(BufferedWriteTest, IntentEndsAtTheBytesOfAnotherNode) {
  reader_.write(inode_, 6 * kBlockSize, std::string(kBlockSize, 'r'));
  // utimes takes the token of the whole file.
  ASSERT_OK(writer_.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.modification_time = 1}); }));
  start_buffering();
  crash_writer();
  EXPECT_EQ(read_blocks({0, 8}), "aa!!!!r?");
}

TEST_F(BufferedWriteTest, DurableWriteIsOutsideOfEveryLaterIntent) {
  start_buffering();
  const FileHandle file = writer_.get_handle(inode_);
  for (const uint64_t index : {5, 100}) {
    ASSERT_OK(writer_.run([=](FileSystem& fs) {
      return fs.write(file, index * kBlockSize, Buffer::copy_from(std::string(kBlockSize, 'd')),
                      WriteMode::kOnlyUnwritten);
    }));
  }
  write_block(99, 'b');
  crash_writer();
  EXPECT_EQ(read_blocks({3, 6}), std::string("a\0d", 3));
  EXPECT_EQ(read_blocks({99, 101}), "!d");
}

TEST_F(BufferedWriteTest, AppendOfAnotherNodeIsOutsideOfTheIntent) {
  start_buffering();
  // This commits the size.
  get_attributes(inode_);
  EXPECT_EQ(reader_.run(make_append(reader_, 'r')).value(), 4 * kBlockSize);
  crash_writer();
  EXPECT_EQ(read_blocks({0, 6}), "aaaar?");
}

TEST_F(BufferedWriteTest, OnlyTheHolderOfTheEndOfTheFileBuffersAppends) {
  uint64_t size = 0;
  for (const char value : std::string("wwwwrrrrw")) {
    TestNode& node = value == 'w' ? writer_ : reader_;
    EXPECT_EQ(node.run(make_append(node, value)).value(), std::exchange(size, size + kBlockSize));
  }
  EXPECT_EQ(reader_.get_process().get_metrics().get_counter("buffered_write_count"), 0);
  EXPECT_GE(count_buffered_writes(), 2);
  EXPECT_EQ(read_blocks({0, 10}), "wwwwrrrrw?");
}

TEST_F(BufferedWriteTest, TruncationFollowsTheBufferedWrites) {
  start_buffering();
  ASSERT_OK(writer_.truncate_file(inode_, 3 * kBlockSize));
  crash_writer();
  EXPECT_EQ(read_blocks({0, 4}), "aaa?");
}

TEST_F(BufferedWriteTest, FullFileSystemFailsTheWriteAndNotTheFsync) {
  const FileHandle file = writer_.get_handle(inode_);
  uint64_t size = 0;
  for (const uint64_t write_size : {kMiB, 3 * kKiB}) {
    const Buffer data = Buffer::copy_from(std::string(write_size, 'f'));
    Status status;
    while ((status = writer_.run([&](FileSystem& fs) { return fs.write(file, size, data); })).ok())
      size += write_size;
    EXPECT_ERROR(ENOSPC, status);
  }
  EXPECT_OK(flush_file(writer_));
  EXPECT_GT(count_buffered_writes(), 50);
  crash_writer();
  EXPECT_EQ(get_attributes(inode_).size, size);
  EXPECT_TRUE(reader_.try_to_read(inode_, {size - 20 * kMiB, size}).value() == std::string(20 * kMiB, 'f'));
}

TEST_F(BufferedWriteTest, FsyncReportsAWriteThatLostItsDiskOnAFullFileSystem) {
  const FileHandle file = writer_.get_handle(inode_);
  const Buffer data = Buffer::copy_from(std::string(4 * kMiB, 'f'));
  uint64_t size = 0;
  while (writer_.run([&](FileSystem& fs) { return fs.write(file, size, data); }).ok()) size += data.size();
  size -= 2 * data.size();
  ASSERT_OK(writer_.truncate_file(inode_, size));
  simulator_.run_for(10s);
  for (uint64_t count = 0; count < 2; ++count) writer_.write(inode_, size++, "f");
  writer_.write(inode_, size, std::string(8 * kMiB, 'l'));
  cluster_.block_servers[0]->crash();
  EXPECT_ERROR(EIO, flush_file(writer_));
  EXPECT_ERROR(EIO, reader_.try_to_read(inode_, {size, size + 1}));
  cluster_.block_servers[0]->restart();
  simulator_.run_for(1min);
}

TEST_F(BufferedWriteTest, LapseFailsOnlyTheHandlesOfAFileWithAnIntent) {
  const InodeId other_inode = writer_.create_file("other");
  writer_.write(other_inode, 0, "first");
  start_buffering();
  run_lapse();
  EXPECT_ERROR(ClusterError::kHandleExpired, flush_file(writer_));
  EXPECT_EQ(read_block(writer_, 3), '!');
  writer_.write(other_inode, 5, "second");
  EXPECT_EQ(reader_.read_file(other_inode), "firstsecond");
}

TEST_F(BufferedWriteTest, LapseDoesNotRepeatAnAppendThatHasBecomeDurable) {
  struct StalledKernel : KernelSizes {
    using KernelSizes::KernelSizes;
    Task<> update_size(InodeId /*inode*/, uint64_t /*generation*/, uint64_t /*size*/) override {
      if (!std::exchange(has_stalled, true)) co_await wait_forever();
    }
    bool has_stalled = false;
  };
  start_buffering();
  StalledKernel kernel(simulator_, writer_.get_process());
  writer_.get_node().set_kernel_cache_listener(&kernel);
  const auto offset = writer_.start(make_append(writer_, 'b'));
  wait_until([&] { return kernel.has_stalled; });
  EXPECT_OK(flush_file(writer_));
  run_lapse();
  wait_until([&] { return offset->has_value(); });
  writer_.get_node().set_kernel_cache_listener(nullptr);
  EXPECT_EQ(offset->value().value(), 4 * kBlockSize);
  EXPECT_EQ(read_blocks({0, 6}), "aaaab?");
}

// One run of a program that loses power after a number of simulator events.
class BufferedCrashRun : public BufferedWriteTest {
 public:
  // Returns false if the program has finished before the power loss.
  bool run_and_check(uint64_t event_count, bool crashes_servers) {
    simulator_.get_config().flush_interval = 2ms;
    simulator_.get_config().logged_payload_limit = 2 * kBlockSize;
    // This reserves the regions and the metadata space.
    writer_.write(writer_.create_file("other"), 0, std::string(3 * kBlockSize, 'o'));
    const auto result = writer_.start(
        [this, file = writer_.get_handle(inode_)](FileSystem& fs) { return run_program(fs, file); });
    const uint64_t last_event = simulator_.get_event_count() + event_count;
    wait_until([&] { return result->has_value() || simulator_.get_event_count() >= last_event; });
    crash_writer();
    if (crashes_servers) {
      for (SimulatedProcess* server : cluster_.block_servers) server->crash(CrashKind::kPowerLoss);
      for (SimulatedProcess* server : cluster_.block_servers) server->restart();
      simulator_.run_for(20s);
    }
    for (const auto& [index, block] : blocks_) {
      std::string allowed_values{block.returned_value, block.pending_value};
      // A block that no returned write has reached may be absent, or a hole.
      if (block.returned_value == '\0') allowed_values += '?';
      if (!block.is_synced) allowed_values += '!';
      EXPECT_THAT(allowed_values, testing::HasSubstr(std::string(1, read_block(reader_, index))))
          << "block " << index << " after event " << event_count;
    }
    if (result->has_value()) {
      EXPECT_OK(result->value());
      EXPECT_GE(count_buffered_writes(), 5);
    }
    TearDown();
    return !result->has_value();
  }

 private:
  struct Block {
    char returned_value = '\0';
    char pending_value = '\0';
    bool is_synced = false;
  };

  void TestBody() override {}

  // An empty range stands for fsync. The writes of 3 blocks have extents of their own.
  Task<Status> run_program(FileSystem& fs, FileHandle file) {
    static constexpr std::array<Range, 11> kSteps{
        {{0, 1}, {1, 2}, {2, 5}, {2, 4}, {90, 91}, {1, 3}, {4, 5}, {}, {4, 5}, {5, 6}, {6, 7}}};
    for (char value = 'a'; const Range indexes : kSteps) {
      if (indexes.is_empty()) {
        CO_RETURN_IF_ERROR(co_await fs.flush(file, FlushCause::kFsync));
        for (auto& [index, block] : blocks_) block.is_synced = true;
        continue;
      }
      for (uint64_t index = indexes.begin; index < indexes.end; ++index) blocks_[index].pending_value = value;
      const Buffer data = Buffer::copy_from(std::string(indexes.get_length() * kBlockSize, value));
      CO_RETURN_IF_ERROR(co_await fs.write(file, indexes.begin * kBlockSize, data));
      for (uint64_t index = indexes.begin; index < indexes.end; ++index)
        blocks_[index].returned_value = value;
      ++value;
    }
    CO_RETURN_IF_ERROR(co_await fs.flush(file, FlushCause::kClose));
    for (auto& [index, block] : blocks_) block.is_synced = true;
    co_return Status();
  }

  std::map<uint64_t, Block> blocks_;
};

// The parameter is the first of the events, of which each run takes every fourth.
class BufferedCrashTest : public testing::TestWithParam<int> {};

TEST_P(BufferedCrashTest, PowerLossOfTheWriterAfterEachEvent) {
  uint64_t event_count = GetParam();
  while (!HasFailure() && BufferedCrashRun().run_and_check(event_count, /*crashes_servers=*/false))
    event_count += 4;
}

INSTANTIATE_TEST_SUITE_P(Residues, BufferedCrashTest, testing::Range(0, 4));

TEST(BufferedClusterCrashTest, PowerLossOfTheWriterAndAllDisksAfterEachSeventhEvent) {
  uint64_t event_count = 0;
  while (!HasFailure() && BufferedCrashRun().run_and_check(event_count, /*crashes_servers=*/true))
    event_count += 7;
}

}  // namespace
}  // namespace gyrefs::fs
