// Delegations, their recall, and the announcement of sizes.

#include "base/timeouts.h"
#include "file_system_fixture.h"
#include "simulation/kernel_sizes.h"

namespace gyrefs::fs {
namespace {

// The file has committed data and two dirty writers, so a stat asks only the holders of a delegation.
class SizePublicationTest : public FileSystemFixture {
 protected:
  static constexpr uint64_t kInitialSize = 100;

  SizePublicationTest() {
    simulator_.get_config().max_clock_skew = 2h;
    watcher_.get_instance().get_inodes().set_kernel_cache_listener(&kernel_);
    move_metanode(metanode_);
    const FileHandle file = second_writer_.get_handle(inode_, OpenMode::kUnreadable);
    EXPECT_OK(second_writer_.run(
        [=](FileSystem& fs) { return fs.append(file, Buffer::allocate_zeroed(kInitialSize)); }));
    first_writer_.get_handle(inode_, OpenMode::kUnreadable);
  }

  void TearDown() override { EXPECT_THAT(run_fsck(), testing::IsEmpty()); }

  void move_metanode(TestNode& node) const {
    EXPECT_OK(node.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.mode = 0666}); }));
  }
  // Gives both writers a delegation, and a dirty write below the end of the file.
  void start_writers() const {
    for (int count = 0; count < 5; ++count) {
      first_writer_.write(inode_, 0, "a");
      second_writer_.write(inode_, 1, "b");
    }
  }
  auto start_write(TestNode& node, uint64_t end) const {
    return node.start([file = node.get_handle(inode_), end](FileSystem& fs) {
      return fs.write(file, end - 1, Buffer::copy_from("x"));
    });
  }
  auto start_stat(TestNode& node) const {
    return node.start([inode = inode_](FileSystem& fs) { return fs.get_attributes(inode); });
  }
  // Leaves a durable write of which the metanode knows nothing.
  void crash_writer_before_its_report(uint64_t end) {
    start_writers();
    get_attributes(watcher_);
    network_.partition_one_way(first_writer_.get_host(), metanode_.get_host());
    start_write(first_writer_, end);
    simulator_.run_for(100ms);
    first_writer_.get_process().crash();
  }
  void partition_from_disks(const TestNode& node) const {
    for (const SimulatedProcess* server : cluster_.block_servers)
      network_.partition_one_way(node.get_host(), server->get_host());
  }
  template <typename Value>
  Value wait_for_result(const std::shared_ptr<std::optional<Value>>& result) {
    wait_until([&] { return result->has_value(); });
    return result->value();
  }
  Attributes get_attributes(TestNode& node) { return wait_for_result(start_stat(node)).value(); }
  uint64_t get_count(const std::string& name) { return simulator_.get_counter_total(name); }
  uint64_t get_kernel_size() { return kernel_.get_version(inode_).size; }

  TestNode& first_writer_ = nodes_[0];
  TestNode& second_writer_ = nodes_[1];
  TestNode& watcher_ = nodes_[2];
  TestNode& metanode_ = nodes_.emplace_back(simulator_.add_process("metanode"));
  SimulatedNetwork& network_ = simulator_.get_network();
  KernelSizes kernel_{simulator_, watcher_.get_process()};
  const InodeId inode_ = metanode_.create_file("file");
};

TEST_F(SizePublicationTest, WriteAtTheEndIsStoredOnlyAtTheSizeThatADirtyWriteHasSet) {
  const auto write_at_end = [&](uint64_t offset) {
    return first_writer_.run([file = first_writer_.get_handle(inode_), offset](FileSystem& fs) {
      return fs.write(file, offset, Buffer::copy_from("x"), WriteMode::kOnlyAtEnd);
    });
  };
  start_writers();
  second_writer_.write(inode_, 199, "b");
  for (const uint64_t offset : {kInitialSize, uint64_t{199}, uint64_t{201}})
    EXPECT_TRUE(has_error(write_at_end(offset), EEXIST)) << offset;
  EXPECT_OK(write_at_end(200));
  EXPECT_OK(write_at_end(201));
  EXPECT_EQ(second_writer_.read_file(inode_).substr(kInitialSize), std::string(99, '\0') + "bxx");
}

TEST_F(SizePublicationTest, UnwatchedExtensionsSendNoReportAndStatSeesThem) {
  start_writers();
  const uint64_t report_count = get_count("size_report_count");
  for (uint64_t offset = kInitialSize; offset < 200; ++offset)
    (offset % 2 == 0 ? first_writer_ : second_writer_).write(inode_, offset, "x");
  EXPECT_EQ(get_count("size_report_count"), report_count);
  EXPECT_EQ(get_attributes(metanode_).size, 200);
}

TEST_F(SizePublicationTest, FrequentStatsAskNoWriter) {
  // The role would leave a node that has never opened the file.
  metanode_.get_handle(inode_, OpenMode::kUnreadable);
  start_writers();
  WallTime time = get_attributes(watcher_).modification_time;
  const uint64_t notice_count = get_count("size_notice_count");
  for (int count = 0; count < 20; ++count) {
    first_writer_.write(inode_, 0, "a");
    const WallTime previous_time = std::exchange(time, get_attributes(watcher_).modification_time);
    EXPECT_GT(time, previous_time);
  }
  EXPECT_EQ(get_count("size_notice_count"), notice_count);
}

TEST_F(SizePublicationTest, NewWatcherIsToldOfExtensionsByADelegatedWriterAndANewMetanode) {
  start_writers();
  watcher_.get_handle(inode_);
  first_writer_.write(inode_, 199, "x");
  EXPECT_EQ(get_kernel_size(), 200);
  move_metanode(second_writer_);
  first_writer_.write(inode_, 299, "x");
  EXPECT_EQ(get_kernel_size(), 300);
}

// A kernel whose raise of the size waits for the page of a READ.
struct BlockedKernelSizes : KernelSizes {
  using KernelSizes::KernelSizes;
  Task<> update_size(InodeId inode, uint64_t generation, uint64_t size) override {
    co_await page_unlocked.wait();
    record_size(inode, generation, size);
  }
  Event page_unlocked;
};

TEST_F(SizePublicationTest, ReadBelowATruncatedSizeEndsWhileTheAnnouncementWaitsForIt) {
  const FileHandle file = watcher_.get_handle(inode_);
  get_attributes(watcher_);
  BlockedKernelSizes blocked_kernel(simulator_, watcher_.get_process());
  watcher_.get_instance().get_inodes().set_kernel_cache_listener(&blocked_kernel);
  const auto truncation =
      metanode_.start([inode = inode_](FileSystem& fs) { return fs.set_attributes(inode, {.size = 50}); });
  simulator_.run_for(100ms);
  const auto read =
      watcher_.start([=](FileSystem& fs) { return fs.read_below_size(file, {0, kSectorSize}, 50); });
  simulator_.run_for(1s);
  EXPECT_TRUE(read->has_value());
  EXPECT_FALSE(truncation->has_value());
  blocked_kernel.page_unlocked.set();
  EXPECT_OK(wait_for_result(truncation));
  EXPECT_EQ(get_total_size(wait_for_result(read).value()), 50);
  watcher_.get_instance().get_inodes().set_kernel_cache_listener(&kernel_);
}

TEST_F(SizePublicationTest, ClosedFileStopsTheReports) {
  const FileHandle file = watcher_.get_handle(inode_);
  start_writers();
  ASSERT_OK(watcher_.run([=](FileSystem& fs) { return fs.close(file); }));
  for (const uint64_t offset : {100, 101}) first_writer_.write(inode_, offset, "x");
  const uint64_t report_count = get_count("size_report_count");
  first_writer_.write(inode_, 102, "x");
  EXPECT_EQ(get_count("size_report_count"), report_count);
}

TEST_F(SizePublicationTest, ReadOfADeadWritersExtensionReturnsAfterItsAnnouncement) {
  watcher_.get_handle(inode_);
  const FileHandle file = metanode_.run([&](FileSystem& fs) { return fs.open(inode_); }).value();
  start_writers();
  network_.partition_one_way(first_writer_.get_host(), metanode_.get_host());
  start_write(first_writer_, 200);
  simulator_.run_for(100ms);
  first_writer_.get_process().crash(CrashKind::kPowerLoss);
  const auto data = metanode_.run([=](FileSystem& fs) { return fs.read(file, 199, 1); });
  ASSERT_EQ(get_total_size(data.value()), 1);
  EXPECT_EQ(get_kernel_size(), 200);
}

TEST_F(SizePublicationTest, ReadOfAnExtensionWaitsForTheSlowestWatcher) {
  watcher_.get_handle(inode_);
  const FileHandle file = metanode_.run([&](FileSystem& fs) { return fs.open(inode_); }).value();
  start_writers();
  watcher_.get_process().pause();
  start_write(first_writer_, 200);
  simulator_.run_for(100ms);
  const auto data = metanode_.start([=](FileSystem& fs) { return fs.read(file, 199, 1); });
  simulator_.run_for(100ms);
  EXPECT_FALSE(data->has_value());
  watcher_.get_process().resume();
  EXPECT_EQ(get_total_size(wait_for_result(data).value()), 1);
}

TEST_F(SizePublicationTest, OverwriteBeforeTheAnnouncementOfUtimesKeepsTheKernelSize) {
  // Answers recalls at once, and delays each announcement.
  struct SlowKernel final : KernelSizes {
    using KernelSizes::KernelSizes;
    Task<> update_size(InodeId, uint64_t, uint64_t) override { return unblocked.wait(); }
    Event unblocked;
  } slow_kernel(simulator_, metanode_.get_process());
  watcher_.get_handle(inode_);
  metanode_.get_handle(inode_);
  metanode_.get_node().set_kernel_cache_listener(&slow_kernel);
  start_write(first_writer_, 200);
  wait_until([&] { return get_kernel_size() == 200; });
  const auto utimes = metanode_.start([&](FileSystem& fs) {
    return fs.set_attributes(inode_, {.modification_time = AttributeChanges::kCurrentTime});
  });
  simulator_.run_for(100ms);
  const auto overwrite = start_write(watcher_, 10);
  simulator_.run_for(100ms);
  EXPECT_EQ(get_kernel_size(), 200);
  slow_kernel.unblocked.set();
  EXPECT_OK(wait_for_result(utimes));
  EXPECT_OK(wait_for_result(overwrite));
  metanode_.get_node().set_kernel_cache_listener(nullptr);
}

TEST_F(SizePublicationTest, ReadOfTheOverwrittenPartOfAnExtensionWaitsForTheSlowestWatcher) {
  watcher_.get_handle(inode_);
  const FileHandle reader = metanode_.get_handle(inode_);
  const FileHandle writer = first_writer_.get_handle(inode_);
  get_attributes(metanode_);
  watcher_.get_process().pause();
  first_writer_.start([=](FileSystem& fs) { return fs.write(writer, 0, Buffer::allocate_zeroed(200)); });
  simulator_.run_for(100ms);
  const auto data = metanode_.start([=](FileSystem& fs) { return fs.read(reader, 0, 1); });
  simulator_.run_for(100ms);
  EXPECT_FALSE(data->has_value());
  watcher_.get_process().resume();
  EXPECT_OK(wait_for_result(data));
  EXPECT_EQ(get_kernel_size(), 200);
}

// The only watcher can read an extension from 100 to 200 bytes, whose writer has not reported its size.
class UnreportedExtensionTest : public SizePublicationTest {
 protected:
  // Blocks a write after its log record, in the second invalidation of its range.
  struct BlockingKernel final : KernelSizes {
    using KernelSizes::KernelSizes;
    Task<> invalidate_pages(InodeId, Range range) override {
      if (range == Range{150, 200} && ++invalidation_count == 2) co_await unblocked.wait();
    }
    int invalidation_count = 0;
    Event unblocked;
  };

  void SetUp() override {
    first_writer_.get_node().set_kernel_cache_listener(&writer_kernel_);
    write_ = first_writer_.start([file = first_writer_.get_handle(inode_)](FileSystem& fs) {
      return fs.write(file, 150, Buffer::allocate_zeroed(50));
    });
    wait_until([&] { return writer_kernel_.invalidation_count == 2; });
    ASSERT_LE(get_kernel_size(), kInitialSize);
  }
  void TearDown() override {
    writer_kernel_.unblocked.set();
    EXPECT_OK(wait_for_result(write_));
    SizePublicationTest::TearDown();
  }

  BlockingKernel writer_kernel_{simulator_, first_writer_.get_process()};
  const FileHandle file_ = watcher_.get_handle(inode_);
  std::shared_ptr<std::optional<Status>> write_;
};

TEST_F(UnreportedExtensionTest, ReadOfOneByteGivesTheKernelTheWholeSize) {
  EXPECT_EQ(get_total_size(watcher_.run([&](FileSystem& fs) { return fs.read(file_, 150, 1); }).value()), 1);
  EXPECT_EQ(get_kernel_size(), 200);
}

TEST_F(UnreportedExtensionTest, ReadOfThePrecedingHoleGivesTheKernelTheWholeSize) {
  // Otherwise the metanode does not ask the writer, and the read ends at the old size.
  simulator_.run_for(kWriterRecallInterval);
  EXPECT_EQ(get_total_size(watcher_.run([&](FileSystem& fs) { return fs.read(file_, 120, 1); }).value()), 1);
  EXPECT_EQ(get_kernel_size(), 200);
}

TEST_F(UnreportedExtensionTest, SeekGivesTheKernelTheWholeSize) {
  EXPECT_EQ(watcher_.run([&](FileSystem& fs) { return fs.seek(file_, 120, SeekTarget::kData); }).value(),
            120);
  EXPECT_EQ(get_kernel_size(), 200);
}

TEST_F(SizePublicationTest, RecoveryAnnouncesAnExtensionThatItsWriterDidNotReport) {
  watcher_.get_handle(inode_);
  start_writers();
  network_.partition_one_way(first_writer_.get_host(), metanode_.get_host());
  start_write(first_writer_, 200);
  simulator_.run_for(100ms);
  first_writer_.get_process().crash(CrashKind::kPowerLoss);
  wait_until([&] { return get_kernel_size() == 200; });
}

TEST_F(SizePublicationTest, LockOfADeadMetanodeIsGrantedOnlyWithItsUnannouncedSize) {
  const token::FileLock lock{.mode = token::TokenMode::kWrite};
  Event cancellation;
  const auto start_lock = [&](TestNode& node) {
    return node.start([&, file = node.get_handle(inode_)](FileSystem& fs) {
      return fs.set_lock(file, lock, &cancellation);
    });
  };
  ASSERT_OK(wait_for_result(start_lock(metanode_)));
  const auto granted = start_lock(watcher_);
  simulator_.run_for(100ms);
  network_.partition_one_way(metanode_.get_host(), watcher_.get_host());
  metanode_.start([file = metanode_.get_handle(inode_)](FileSystem& fs) {
    return fs.append(file, Buffer::allocate_zeroed(100));
  });
  simulator_.run_for(100ms);
  metanode_.get_process().crash(CrashKind::kPowerLoss);
  ASSERT_OK(wait_for_result(granted));
  EXPECT_EQ(get_kernel_size(), 200);
}

TEST_F(SizePublicationTest, WriteFromASlowerClockChangesTheTime) {
  second_writer_.get_process().set_wall_clock_offset(1h);
  start_writers();
  const Attributes before = get_attributes(watcher_);
  first_writer_.write(inode_, 0, "a");
  const Attributes after = get_attributes(watcher_);
  EXPECT_GT(after.modification_time, before.modification_time);
  metanode_.get_process().crash();
  EXPECT_EQ(get_attributes(watcher_).modification_time, after.modification_time);
}

TEST_F(SizePublicationTest, ManyWritesThatAStatHasOvertakenShareTheirRoundTrips) {
  constexpr size_t kWriterCount = 60;
  constexpr Duration kRoundTripTime = 10ms;
  second_writer_.get_process().set_wall_clock_offset(1h);
  start_writers();
  std::vector<TestNode*> writers;
  for (size_t index = 0; index < kWriterCount; ++index) {
    writers.push_back(&nodes_.emplace_back(simulator_.add_process(fmt::format("writer-{}", index))));
    writers.back()->write(inode_, 1000 + index, "a");
  }
  second_writer_.get_process().set_wall_clock_offset(2h);
  second_writer_.write(inode_, 0, "b");
  const Attributes before = get_attributes(watcher_);
  network_.get_options().minimum_latency = network_.get_options().maximum_latency = kRoundTripTime / 2;
  const uint64_t initial_count = simulator_.get_counter_total("request_confirmation_count");
  std::vector<std::shared_ptr<std::optional<Status>>> results(kWriterCount);
  for (size_t index = 0; index < kWriterCount; ++index) {
    results[index] =
        writers[index]->start([index, file = writers[index]->get_handle(inode_)](FileSystem& fs) {
          return fs.write(file, 1000 + index, Buffer::copy_from("c"));
        });
  }
  simulator_.run_for(15 * kRoundTripTime);
  for (const auto& result : results) EXPECT_EQ(*result, Status());
  EXPECT_GT(simulator_.get_counter_total("request_confirmation_count"), initial_count + kWriterCount / 2);
  EXPECT_GT(get_attributes(watcher_).modification_time, before.modification_time);
}

TEST_F(SizePublicationTest, ReplayedWriteFromASlowerClockReplacesAnExplicitTimeWithANewOne) {
  second_writer_.get_process().set_wall_clock_offset(1h);
  second_writer_.write(inode_, 0, "b");
  const Attributes before = get_attributes(watcher_);
  ASSERT_OK(
      metanode_.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.modification_time = 1}); }));
  network_.partition_one_way(first_writer_.get_host(), metanode_.get_host());
  start_write(first_writer_, 1);
  simulator_.run_for(100ms);
  first_writer_.get_process().crash(CrashKind::kPowerLoss);
  ASSERT_EQ(watcher_.read_file(inode_).front(), 'x');
  EXPECT_GT(get_attributes(watcher_).modification_time, before.modification_time);
}

TEST_F(SizePublicationTest, WriteChangesATimeThatWasShownUnderAToken) {
  watcher_.get_handle(inode_);
  first_writer_.write(inode_, 0, "a");
  watcher_.get_process().set_wall_clock_offset(1h);
  watcher_.write(inode_, 0, "b");
  // A read of a quiet file gets a token on all of it.
  simulator_.run_for(6s);
  watcher_.read_file(inode_);
  const Attributes before = get_attributes(watcher_);
  first_writer_.write(inode_, 0, "a");
  EXPECT_GT(get_attributes(watcher_).modification_time, before.modification_time);
}

TEST_F(SizePublicationTest, ReplyThatARecallHasOvertakenGrantsNothing) {
  watcher_.get_handle(inode_);
  start_writers();
  watcher_.get_process().pause();
  const auto write = start_write(first_writer_, 200);
  simulator_.run_for(100ms);
  const auto stat = start_stat(metanode_);
  simulator_.run_for(100ms);
  ASSERT_FALSE(write->has_value() || stat->has_value());
  watcher_.get_process().resume();
  ASSERT_OK(wait_for_result(write));
  const Attributes before = wait_for_result(stat).value();
  const uint64_t report_count = get_count("size_report_count");
  first_writer_.write(inode_, 0, "a");
  EXPECT_EQ(get_count("size_report_count"), report_count + 1);
  EXPECT_GT(get_attributes(metanode_).modification_time, before.modification_time);
}

TEST_F(SizePublicationTest, SlowRecallDoesNotShowTheEndOfAWriteThatDidNotExtend) {
  start_writers();
  network_.partition_one_way(metanode_.get_host(), second_writer_.get_host());
  const auto stat = start_stat(watcher_);
  simulator_.run_for(100ms);
  for (uint64_t offset = 1990; offset < 2000; ++offset) first_writer_.write(inode_, offset, "x");
  first_writer_.write(inode_, 2999, "x");
  second_writer_.write(inode_, 2499, "x");
  network_.heal_all();
  EXPECT_EQ(wait_for_result(stat).value().size, 3000);
}

TEST_F(SizePublicationTest, UrgentWriteThatCannotReachTheMetanodeHasNoEffect) {
  start_writers();
  get_attributes(watcher_);
  network_.partition_one_way(first_writer_.get_host(), metanode_.get_host());
  const Duration timeout = std::exchange(simulator_.get_config().operation_timeout, 1s);
  EXPECT_ERROR(EIO, wait_for_result(start_write(first_writer_, 200)));
  simulator_.get_config().operation_timeout = timeout;
  EXPECT_EQ(get_attributes(watcher_).size, kInitialSize);
  network_.heal_all();
  simulator_.run_for(2s);
  EXPECT_EQ(get_attributes(watcher_).size, kInitialSize);
}

TEST_F(SizePublicationTest, StatWaitsForAnUrgentWriteThatHasTimedOutInTheLog) {
  start_writers();
  get_attributes(watcher_);
  partition_from_disks(first_writer_);
  const Duration timeout = std::exchange(simulator_.get_config().operation_timeout, 1s);
  EXPECT_ERROR(EIO, wait_for_result(start_write(first_writer_, 200)));
  simulator_.get_config().operation_timeout = timeout;
  const auto stat = start_stat(watcher_);
  simulator_.run_for(100ms);
  network_.heal_all();
  EXPECT_EQ(wait_for_result(stat).value().size, 200);
}

// Overlapping urgent writes would otherwise starve a stat.
TEST_F(SizePublicationTest, RecallWaitsOnlyForTheBlocksThatPrecedeIt) {
  start_writers();
  const InodeReference inode = first_writer_.get_instance().get_inodes().get(inode_);
  std::optional<SizeNotifier::RecallBlock> earlier_block(inode);
  const auto stat = start_stat(watcher_);
  simulator_.run_for(100ms);
  EXPECT_FALSE(stat->has_value());
  const SizeNotifier::RecallBlock later_block(inode);
  earlier_block.reset();
  simulator_.run_for(100ms);
  EXPECT_TRUE(stat->has_value());
}

TEST_F(SizePublicationTest, StatWaitsForAWriteThatHasStalledInTheLog) {
  get_attributes(watcher_);
  simulator_.run_for(LeaseTiming(simulator_.get_config()).base_period);
  start_writers();
  get_attributes(watcher_);
  partition_from_disks(first_writer_);
  start_write(first_writer_, 200);
  simulator_.run_for(LeaseTiming(simulator_.get_config()).base_period + 100ms);
  const auto stat = start_stat(watcher_);
  simulator_.run_for(100ms);
  network_.heal_all();
  EXPECT_EQ(wait_for_result(stat).value().size, 200);
}

TEST_F(SizePublicationTest, StatWaitsForTheUnreportedWriteOfANodeThatDiedBeforeAnOutage) {
  crash_writer_before_its_report(200);
  // The supervisor fails the call at its timeout. The next leader gives the dead node a whole lease.
  for (SimulatedProcess* manager : cluster_.managers) manager->pause();
  simulator_.run_for(simulator_.get_config().operation_timeout);
  for (SimulatedProcess* manager : cluster_.managers) manager->resume();
  EXPECT_EQ(get_attributes(watcher_).size, 200);
}

// The kernel has aborted the call, so its outcome is unknown until the recovery.
TEST_F(SizePublicationTest, UnreportedWriteOfADeadNodeAppearsByItsRecovery) {
  const Incarnation incarnation = first_writer_.get_incarnation();
  crash_writer_before_its_report(200);
  wait_until([&] { return get_view().get_state(incarnation) == cluster::MemberState::kRecovered; });
  EXPECT_EQ(get_attributes(watcher_).size, 200);
}

enum class LateChange : uint8_t { kWrite, kAppend, kTruncation };

// The call has 2 s left, which is less than the lease of an unreachable watcher.
class LateExtensionTest : public SizePublicationTest, public testing::WithParamInterface<LateChange> {
 protected:
  LateExtensionTest() {
    watcher_.get_handle(inode_);
    start_writers();
  }

  static Task<Status> extend_file(FileSystem& fs, FileHandle file) {
    const Buffer data = Buffer::allocate_zeroed(100);
    if (GetParam() == LateChange::kWrite) co_return co_await fs.write(file, kInitialSize, data);
    if (GetParam() == LateChange::kAppend) co_return (co_await fs.append(file, data)).status();
    co_return (co_await fs.set_attributes(file.inode, {.size = 200})).status();
  }
  Status run_late_extension() {
    const auto extend = [file = first_writer_.get_handle(inode_)](FileSystem& fs) {
      return extend_file(fs, file);
    };
    const TimePoint deadline = first_writer_.get_process().get_environment().runtime.get_time() + 2s;
    return first_writer_.get_process().run(first_writer_.get_node().run(extend, deadline));
  }
};

TEST_P(LateExtensionTest, TakesNoEffectThatAnUnreachableWatcherWouldMiss) {
  for (const TestNode* node : {&first_writer_, &metanode_})
    network_.partition_one_way(node->get_host(), watcher_.get_host());
  EXPECT_ERROR(EIO, run_late_extension());
  network_.heal_all();
  simulator_.run_for(2s);
  EXPECT_EQ(get_attributes(watcher_).size, kInitialSize);
}

TEST_P(LateExtensionTest, SucceedsIfAllWatchersAnswer) {
  EXPECT_OK(run_late_extension());
  EXPECT_EQ(get_kernel_size(), 200);
}

TEST_P(LateExtensionTest, WatcherThatHasAnsweredSuspendsItsSizeUntilTheChangeIsOver) {
  // This holder of the open token delays the report.
  second_writer_.get_process().run(
      second_writer_.get_instance().get_context().tokens.release({inode_, token::TokenKind::kData}));
  get_attributes(watcher_);
  second_writer_.get_process().pause();
  EXPECT_ERROR(EIO, run_late_extension());
  EXPECT_TRUE(kernel_.is_suspended(inode_));
  second_writer_.get_process().resume();
  wait_until([&] { return !kernel_.is_suspended(inode_); });
}

INSTANTIATE_TEST_SUITE_P(Changes, LateExtensionTest,
                         testing::Values(LateChange::kWrite, LateChange::kAppend, LateChange::kTruncation));

TEST_F(SizePublicationTest, WatcherSuspendsItsSizeUntilAStalledExtensionIsDurable) {
  watcher_.get_handle(inode_);
  start_writers();
  partition_from_disks(first_writer_);
  const Duration timeout = std::exchange(simulator_.get_config().operation_timeout, 1s);
  EXPECT_ERROR(EIO, wait_for_result(start_write(first_writer_, 200)));
  simulator_.get_config().operation_timeout = timeout;
  ASSERT_OK(first_writer_.run([&](FileSystem& fs) { return fs.report_stalled_change(inode_); }));
  simulator_.run_for(2 * kSizeSuspensionDelay);
  EXPECT_TRUE(kernel_.is_suspended(inode_));

  network_.heal_all();
  wait_until([&] { return !kernel_.is_suspended(inode_); });
  EXPECT_EQ(get_kernel_size(), 200);
}

TEST_F(SizePublicationTest, WatcherSuspendsItsSizeForAStalledExtensionWithoutADelegation) {
  watcher_.get_handle(inode_);
  start_writers();
  get_attributes(watcher_);
  partition_from_disks(first_writer_);
  const auto write = start_write(first_writer_, 200);
  simulator_.run_for(100ms);
  ASSERT_OK(first_writer_.run([&](FileSystem& fs) { return fs.report_stalled_change(inode_); }));
  simulator_.run_for(2 * kSizeSuspensionDelay);
  EXPECT_TRUE(kernel_.is_suspended(inode_));

  network_.heal_all();
  EXPECT_OK(wait_for_result(write));
  wait_until([&] { return !kernel_.is_suspended(inode_); });
}

TEST_F(SizePublicationTest, WatcherAnswersTheReportOfAStalledChangeOnlyWithASuspendedSize) {
  watcher_.get_handle(inode_);
  start_writers();
  partition_from_disks(first_writer_);
  const auto write = start_write(first_writer_, 200);
  simulator_.run_for(100ms);
  ASSERT_OK(first_writer_.run([&](FileSystem& fs) { return fs.report_stalled_change(inode_); }));
  EXPECT_TRUE(kernel_.is_suspended(inode_));
  network_.heal_all();
  EXPECT_OK(wait_for_result(write));
}

class SizeSuspensionTest : public SizePublicationTest {
 protected:
  SizeSuspensionTest() { watcher_.get_handle(inode_); }

  void extend_file() { first_writer_.write(inode_, size_++, "x"); }
  void extend_between_stalls(int stall_count, Duration stall_duration, Duration run_duration) {
    for (int count = 0; count < stall_count; ++count) {
      extend_file();
      simulator_.run_for(run_duration);
      watcher_.get_process().pause();
      simulator_.run_for(stall_duration);
      watcher_.get_process().resume();
    }
  }
  // With watcher_, the file then has WatcherDelays::kManyWatcherCount.
  void add_watchers() {
    for (size_t count = 1; count < WatcherDelays::kManyWatcherCount; ++count)
      nodes_.emplace_back(simulator_.add_process(fmt::format("watcher-{}", count))).get_handle(inode_);
  }
  void expect_resumed_watch() {
    wait_until([&] { return !kernel_.is_suspended(inode_); });
    EXPECT_EQ(get_kernel_size(), size_);
    extend_file();
    EXPECT_EQ(get_kernel_size(), size_);
  }

  uint64_t size_ = kInitialSize;
};

TEST_F(SizeSuspensionTest, SlowWatcherDelaysNoExtensionUntilItHasRecovered) {
  extend_between_stalls(12, 300ms, 20ms);
  ASSERT_TRUE(kernel_.is_suspended(inode_));
  watcher_.get_process().pause();
  const auto write = start_write(second_writer_, ++size_);
  simulator_.run_for(300ms);
  EXPECT_TRUE(write->has_value());
  watcher_.get_process().resume();
  expect_resumed_watch();
}

TEST_F(SizeSuspensionTest, BusyOrPausedWatcherIsNotSlow) {
  extend_between_stalls(200, 50ms, 1ms);
  extend_between_stalls(30, 200ms, 200ms);
  extend_between_stalls(2, 1500ms, 20ms);
  extend_between_stalls(10, 1ms, 10ms);
  EXPECT_EQ(get_count("slow_watcher_marker_count"), 0);
}

TEST_F(SizeSuspensionTest, WatcherBehindASlowLinkGetsTheMarkerOnlyAmongManyWatchers) {
  // The role would leave a node that has never opened the file.
  metanode_.get_handle(inode_, OpenMode::kUnreadable);
  network_.get_options().bytes_per_second_by_receiver[watcher_.get_host()] = 400;
  for (int count = 0; count < 40; ++count) extend_file();
  ASSERT_FALSE(kernel_.is_suspended(inode_));
  add_watchers();
  while (!kernel_.is_suspended(inode_) && size_ < kInitialSize + 80) extend_file();
  ASSERT_TRUE(kernel_.is_suspended(inode_));
  extend_file();
  const TimePoint start_time = simulator_.get_time();
  for (int count = 0; count < 10; ++count) extend_file();
  EXPECT_LT(simulator_.get_time() - start_time, 100ms);
  network_.get_options().bytes_per_second_by_receiver.clear();
  simulator_.run_for(1min);
  expect_resumed_watch();
}

TEST_F(SizeSuspensionTest, NoWatcherIsSlowIfTheWholeNetworkIs) {
  add_watchers();
  metanode_.get_handle(inode_, OpenMode::kUnreadable);
  for (TestNode* node : {&first_writer_, &second_writer_})
    ASSERT_OK(node->run([&](FileSystem& fs) { return fs.open(inode_); }));
  network_.get_options() = {.minimum_latency = 30ms, .maximum_latency = 31ms};
  for (int count = 0; count < 50; ++count) extend_file();
  network_.get_options() = {};
  EXPECT_EQ(get_count("slow_watcher_marker_count"), 0);
}

TEST_F(SizeSuspensionTest, SuspensionEndsWhenACallNeedsTheSize) {
  extend_between_stalls(12, 300ms, 20ms);
  ASSERT_TRUE(kernel_.is_suspended(inode_));
  extend_file();
  const uint64_t announcement_count = get_count("size_announcement_count");
  for (int count = 0; count < 10; ++count) extend_file();
  EXPECT_EQ(get_count("size_announcement_count"), announcement_count);
  kernel_.request_exact_size(inode_);
  simulator_.run_for(100ms);
  EXPECT_FALSE(kernel_.is_suspended(inode_));
  EXPECT_EQ(get_kernel_size(), size_);
}

TEST_F(SizePublicationTest, ReportOfAChangeWithoutEffectSuspendsNoSize) {
  watcher_.get_handle(inode_);
  ASSERT_OK(first_writer_.run([&](FileSystem& fs) { return fs.report_stalled_change(inode_); }));
  for (Duration time{}; time < 2 * kSizeSuspensionDelay; time += 1ms) {
    ASSERT_FALSE(kernel_.is_suspended(inode_));
    simulator_.run_for(1ms);
  }
  EXPECT_EQ(get_kernel_size(), kInitialSize);
}

TEST_F(SizePublicationTest, ReportThatIsRepeatedAfterATruncationDoesNotUndoIt) {
  watcher_.get_handle(inode_);
  start_writers();
  // The metanode loses its role while the writer cannot reach it, and the flush goes to the next one.
  network_.partition_one_way(first_writer_.get_host(), metanode_.get_host());
  const auto write = start_write(first_writer_, 200);
  simulator_.run_for(100ms);
  move_metanode(first_writer_);
  ASSERT_OK(first_writer_.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.size = 10}); }));
  network_.heal_all();
  ASSERT_OK(wait_for_result(write));
  EXPECT_EQ(get_attributes(second_writer_).size, 10);
  EXPECT_EQ(get_kernel_size(), 10);
}

// Blocks the announcement of each size until its event is set.
struct DelayedKernel final : KernelSizes {
  using KernelSizes::KernelSizes;
  Task<> update_size(InodeId inode, uint64_t generation, uint64_t size) override {
    ++announcement_count;
    co_await unblocked[size].wait();
    record_size(inode, generation, size);
  }
  uint32_t announcement_count = 0;
  std::map<uint64_t, Event> unblocked;
};

TEST_F(SizePublicationTest, EmptyReadWaitsForTheAnnouncementOfATruncation) {
  const FileHandle file = watcher_.get_handle(inode_);
  DelayedKernel kernel(simulator_, metanode_.get_process());
  metanode_.get_handle(inode_);
  metanode_.get_node().set_kernel_cache_listener(&kernel);
  const auto truncation =
      first_writer_.start([&](FileSystem& fs) { return fs.set_attributes(inode_, {.size = 0}); });
  simulator_.run_for(100ms);
  const auto data = watcher_.start([=](FileSystem& fs) { return fs.read(file, 0, kInitialSize); });
  simulator_.run_for(100ms);
  EXPECT_FALSE(data->has_value());
  kernel.unblocked[0].set();
  EXPECT_EQ(get_total_size(wait_for_result(data).value()), 0);
  EXPECT_OK(wait_for_result(truncation));
  metanode_.get_node().set_kernel_cache_listener(nullptr);

  const uint64_t report_count = get_count("size_report_count");
  EXPECT_OK(watcher_.run([=](FileSystem& fs) { return fs.read(file, 0, kInitialSize); }));
  EXPECT_EQ(get_count("size_report_count"), report_count);
}

TEST_F(SizePublicationTest, LaterAnnouncementOverlapsAnEarlierOneAndCoversIt) {
  DelayedKernel kernel(simulator_, watcher_.get_process());
  watcher_.get_handle(inode_);
  start_writers();
  watcher_.get_node().set_kernel_cache_listener(&kernel);
  std::vector<std::shared_ptr<std::optional<Status>>> writes;
  for (const uint64_t end : {200, 300, 400}) {
    writes.push_back(start_write(first_writer_, end));
    wait_until([&] { return kernel.announcement_count == writes.size(); });
  }
  EXPECT_FALSE(writes[0]->has_value());
  kernel.unblocked[300].set();
  EXPECT_OK(wait_for_result(writes[0]));
  EXPECT_OK(wait_for_result(writes[1]));
  kernel.unblocked[200].set();
  simulator_.run_for(10ms);
  EXPECT_FALSE(writes[2]->has_value());
  kernel.unblocked[400].set();
  EXPECT_OK(wait_for_result(writes[2]));
  watcher_.get_node().set_kernel_cache_listener(nullptr);
}

// Both writers are streaming, and hold a time delegation that has outlasted a stat. Their clocks differ.
class StreamingWriterTest : public SizePublicationTest {
 protected:
  static constexpr uint64_t kWriteSize = 300 * kKiB;

  void SetUp() override {
    // The role would leave a node that has never opened the file.
    metanode_.get_handle(inode_, OpenMode::kUnreadable);
    watcher_.get_handle(inode_);
    second_writer_.get_process().set_wall_clock_offset(1h);
    // Only the queries of watcher_ are recent afterwards.
    simulator_.run_for(2s);
    for (int step = 0; step < 3; ++step) {
      write_region(first_writer_, 0);
      write_region(second_writer_, 1);
      get_attributes(watcher_);
    }
    ASSERT_EQ(get_delegation(first_writer_), proto::DELEGATION_TIME);
    ASSERT_EQ(get_delegation(second_writer_), proto::DELEGATION_TIME);
  }

  void write_region(TestNode& node, uint64_t index) const {
    node.write(inode_, index * kWriteSize, std::string(kWriteSize, 'x'));
  }
  proto::Delegation get_delegation(TestNode& node) const {
    return node.get_instance().get_inodes().get(inode_)->publication.delegation;
  }
};

TEST_F(StreamingWriterTest, WritesBelowTheAnnouncedSizeSendNoReportAndChangeTheTime) {
  const uint64_t report_count = get_count("size_report_count");
  for (int step = 0; step < 10; ++step) {
    const WallTime time = get_attributes(watcher_).modification_time;
    EXPECT_EQ(get_attributes(watcher_).modification_time, time);
    write_region(first_writer_, 0);
    EXPECT_GT(get_attributes(watcher_).modification_time, time);
  }
  EXPECT_EQ(get_count("size_report_count"), report_count);
}

TEST_F(StreamingWriterTest, WriteFromASlowerClockChangesTheTime) {
  write_region(second_writer_, 1);
  const Attributes before = get_attributes(watcher_);
  ASSERT_EQ(get_delegation(first_writer_), proto::DELEGATION_TIME);
  write_region(first_writer_, 0);
  const Attributes after = get_attributes(watcher_);
  EXPECT_GT(after.modification_time, before.modification_time);
  metanode_.get_process().crash();
  EXPECT_EQ(get_attributes(watcher_).modification_time, after.modification_time);
}

TEST_F(StreamingWriterTest, DelegationThatIsGrantedDuringARecallIsRecalledByTheNextStat) {
  simulator_.run_for(WriteStream::kIdleTimeout);
  second_writer_.get_process().pause();
  const auto stat = start_stat(watcher_);
  wait_until([&] { return get_delegation(first_writer_) == proto::DELEGATION_NONE; });
  for (int count = 0; count < 2; ++count) write_region(first_writer_, 0);
  ASSERT_EQ(get_delegation(first_writer_), proto::DELEGATION_TIME);
  second_writer_.get_process().resume();
  const Attributes before = wait_for_result(stat).value();
  // With two dirty writers and committed data, a stat asks only the holders of a delegation.
  second_writer_.write(inode_, kWriteSize, "b");
  const Attributes between = get_attributes(watcher_);
  ASSERT_GT(between.modification_time, before.modification_time);
  write_region(first_writer_, 0);
  EXPECT_GT(get_attributes(watcher_).modification_time, between.modification_time);
}

TEST_F(StreamingWriterTest, IdleWriterGivesUpItsDelegation) {
  simulator_.run_for(WriteStream::kIdleTimeout);
  get_attributes(watcher_);
  EXPECT_EQ(get_delegation(first_writer_), proto::DELEGATION_NONE);
}

TEST_F(StreamingWriterTest, StatsOfManyNodesEndTheRetention) {
  get_attributes(first_writer_);
  get_attributes(second_writer_);
  write_region(first_writer_, 0);
  EXPECT_EQ(get_delegation(first_writer_), proto::DELEGATION_NONE);
}

TEST_F(StreamingWriterTest, ExtensionAfterATruncationIsAnnounced) {
  ASSERT_OK(metanode_.truncate_file(inode_, kWriteSize));
  EXPECT_EQ(get_delegation(first_writer_), proto::DELEGATION_NONE);
  write_region(first_writer_, 1);
  EXPECT_EQ(get_kernel_size(), 2 * kWriteSize);
}

// The announcement of four regions is blocked at watcher_, and the write of the third one waits for it.
class ConfirmationTest : public StreamingWriterTest {
 protected:
  void SetUp() override {
    simulator_.get_config().append_group_size = 2;
    for (TestNode* node : {&second_writer_, &first_writer_})
      readable_file_ = node->run([&](FileSystem& fs) { return fs.open(inode_); }).value();
    StreamingWriterTest::SetUp();
    watcher_.get_node().set_kernel_cache_listener(&delayed_kernel_);
    start_write(second_writer_, 4 * kWriteSize);
    wait_until([&] { return delayed_kernel_.announcement_count > 0; });
    simulator_.run_for(50ms);
    report_count_ = get_count("size_report_count");
    write_ = start_write(first_writer_, 3 * kWriteSize);
    simulator_.run_for(50ms);
    ASSERT_FALSE(write_->has_value());
    ASSERT_EQ(get_count("size_report_count"), report_count_);
  }
  void TearDown() override {
    watcher_.get_node().set_kernel_cache_listener(nullptr);
    StreamingWriterTest::TearDown();
  }

  // Returns the time until the write has returned.
  Duration unblock_announcement() {
    const TimePoint start_time = simulator_.get_time();
    for (auto& [size, unblocked] : delayed_kernel_.unblocked) unblocked.set();
    EXPECT_OK(wait_for_result(write_));
    return simulator_.get_time() - start_time;
  }

  DelayedKernel delayed_kernel_{simulator_, watcher_.get_process()};
  // Of first_writer_.
  FileHandle readable_file_;
  uint64_t report_count_ = 0;
  std::shared_ptr<std::optional<Status>> write_;
};

TEST_F(ConfirmationTest, WriteBelowASizeInFlightSendsNoReport) {
  EXPECT_LT(unblock_announcement(), 100ms);
  EXPECT_EQ(get_count("size_report_count"), report_count_);
}

TEST_F(ConfirmationTest, WriteSendsAReportOnceItsNodeStopsWatching) {
  ASSERT_OK(first_writer_.run([&](FileSystem& fs) { return fs.close(readable_file_); }));
  start_write(second_writer_, 5 * kWriteSize);
  simulator_.run_for(50ms);
  EXPECT_LT(unblock_announcement(), 100ms);
}

TEST_F(ConfirmationTest, WriteReturnsAfterTheDeathOfTheMetanode) {
  metanode_.get_process().crash(CrashKind::kPowerLoss);
  unblock_announcement();
  EXPECT_GT(get_count("size_report_count"), report_count_);
}

// Both writers hold a time delegation, and watcher_ blocks the announcement of the third region.
class PendingExtensionTest : public StreamingWriterTest {
 protected:
  void SetUp() override {
    ASSERT_OK(second_writer_.run([&](FileSystem& fs) { return fs.open(inode_); }));
    StreamingWriterTest::SetUp();
    before_ = get_attributes(watcher_);
    watcher_.get_node().set_kernel_cache_listener(&delayed_kernel_);
    write_ = start_write(first_writer_, 3 * kWriteSize);
    wait_until([&] { return delayed_kernel_.announcement_count > 0; });
  }
  void TearDown() override {
    finish_extension();
    watcher_.get_node().set_kernel_cache_listener(nullptr);
    StreamingWriterTest::TearDown();
  }

  void finish_extension() {
    for (auto& [size, unblocked] : delayed_kernel_.unblocked) unblocked.set();
    EXPECT_OK(wait_for_result(write_));
  }
  Attributes get_attributes_during_extension() {
    const auto stat = start_stat(metanode_);
    simulator_.run_for(100ms);
    EXPECT_FALSE(stat->has_value());
    finish_extension();
    return wait_for_result(stat).value();
  }

  DelayedKernel delayed_kernel_{simulator_, watcher_.get_process()};
  Attributes before_;
  std::shared_ptr<std::optional<Status>> write_;
};

TEST_F(PendingExtensionTest, StatSendsNoNoticeAndWaitsForTheAnnouncementInFlight) {
  const uint64_t notice_count = get_count("size_notice_count");
  write_region(second_writer_, 1);
  const Attributes during = get_attributes_during_extension();
  EXPECT_EQ(get_count("size_notice_count"), notice_count);
  EXPECT_EQ(during.size, 3 * kWriteSize);
  EXPECT_GT(during.allocated_bytes, 0);
  EXPECT_GT(during.modification_time, before_.modification_time);
  const Attributes after = get_attributes(metanode_);
  EXPECT_EQ(get_attributes(metanode_).modification_time, after.modification_time);
}

TEST_F(PendingExtensionTest, WriteFromASlowerClockChangesTheTimeAfterAFailover) {
  const Attributes during = get_attributes_during_extension();
  write_region(first_writer_, 0);
  metanode_.get_process().crash(CrashKind::kPowerLoss);
  EXPECT_GT(get_attributes(first_writer_).modification_time, during.modification_time);
}

// Three writers need relays. A write of first_writer_ blocks on the disks before it takes its time.
class PendingWriteTest : public StreamingWriterTest {
 protected:
  void SetUp() override {
    simulator_.get_config().append_group_size = 2;
    ASSERT_OK(second_writer_.run([&](FileSystem& fs) { return fs.open(inode_); }));
    StreamingWriterTest::SetUp();
    write_region(metanode_, 1);
    partition_from_disks(first_writer_);
  }
  void TearDown() override {
    network_.heal_all();
    StreamingWriterTest::TearDown();
  }

  void start_pending_write() {
    write_ = first_writer_.start([file = first_writer_.get_handle(inode_)](FileSystem& fs) {
      return fs.write(file, 0, Buffer::allocate_zeroed(kWriteSize));
    });
    simulator_.run_for(10ms);
    before_ = get_attributes(watcher_);
  }

  void finish_write() {
    network_.heal_all();
    EXPECT_OK(wait_for_result(write_));
  }

  Attributes before_;
  std::shared_ptr<std::optional<Status>> write_;
};

TEST_F(PendingWriteTest, WriteThatTimesOutWithoutEffectChangesNoTime) {
  const Duration timeout = std::exchange(simulator_.get_config().operation_timeout, 1s);
  start_pending_write();
  simulator_.get_config().operation_timeout = timeout;
  const Attributes during = get_attributes(watcher_);
  ASSERT_FALSE(write_->has_value());
  EXPECT_ERROR(EIO, wait_for_result(write_));
  network_.heal_all();
  simulator_.run_for(1s);
  for (const Attributes& attributes : {during, get_attributes(watcher_)}) {
    EXPECT_EQ(attributes.modification_time, before_.modification_time);
    EXPECT_EQ(attributes.change_time, before_.change_time);
  }
}

TEST_F(PendingWriteTest, StatShowsTheWritesThatHaveReturned) {
  start_pending_write();
  write_region(second_writer_, 2);
  const Attributes during = get_attributes(watcher_);
  EXPECT_EQ(during.size, 3 * kWriteSize);
  EXPECT_GT(during.modification_time, before_.modification_time);
  finish_write();
  EXPECT_GT(get_attributes(watcher_).modification_time, during.modification_time);
}

TEST_F(PendingWriteTest, TimeStaysTheSameAfterTheWriteHasReturned) {
  start_pending_write();
  finish_write();
  const WallTime time = get_attributes(watcher_).modification_time;
  EXPECT_GT(time, before_.modification_time);
  EXPECT_EQ(get_attributes(watcher_).modification_time, time);
}

TEST_F(PendingWriteTest, StatShowsTheTimeAndTheSizeOfASetattr) {
  start_pending_write();
  ASSERT_OK(metanode_.truncate_file(inode_, kInitialSize));
  ASSERT_OK(
      metanode_.run([&](FileSystem& fs) { return fs.set_attributes(inode_, {.modification_time = 5}); }));
  const Attributes attributes = get_attributes(watcher_);
  EXPECT_EQ(attributes.size, kInitialSize);
  EXPECT_EQ(attributes.modification_time, 5);
  finish_write();
}

TEST_F(StreamingWriterTest, SizeQueryAndNewWatcherRecallNoTimeDelegation) {
  const uint64_t round_count = get_count("size_round_count");
  ASSERT_OK(second_writer_.run([&](FileSystem& fs) { return fs.open(inode_); }));
  EXPECT_EQ(watcher_.try_to_read(inode_, {2 * kWriteSize, 3 * kWriteSize}).value(), "");
  EXPECT_EQ(get_count("size_round_count"), round_count);
}

TEST_F(StreamingWriterTest, StatDoesNotWaitForTheLogOfAWriteThatHasTimeLeft) {
  partition_from_disks(first_writer_);
  const auto write = start_write(first_writer_, 3 * kWriteSize);
  simulator_.run_for(10ms);
  const auto stat = start_stat(watcher_);
  simulator_.run_for(100ms);
  ASSERT_TRUE(stat->has_value());
  EXPECT_EQ(stat->value().value().size, 2 * kWriteSize);
  network_.heal_all();
  EXPECT_OK(wait_for_result(write));
}

TEST_F(SizePublicationTest, ConcurrentStatsOfOneNodeShareTheirCalls) {
  start_writers();
  const Histogram& requests = metanode_.get_process().get_metrics().get_histogram("metanode_latency");
  const uint64_t request_count = requests.get_count();
  std::vector<std::shared_ptr<std::optional<Result<Attributes>>>> stats(20);
  for (auto& stat : stats) stat = start_stat(watcher_);
  for (const auto& stat : stats) EXPECT_EQ(wait_for_result(stat).value().size, kInitialSize);
  EXPECT_THAT(requests.get_count() - request_count, testing::AnyOf(1, 2));
}

TEST_F(SizePublicationTest, NodeThatAnswersLateStopsRelaying) {
  simulator_.get_config().append_group_size = 2;
  for (TestNode* node : {&first_writer_, &second_writer_, &watcher_})
    ASSERT_OK(node->run([&](FileSystem& fs) { return fs.open(inode_); }));
  const auto get_relayed_count = [](TestNode& node) {
    return node.get_process().get_metrics().get_counter("relayed_size_notice_count");
  };
  metanode_.get_handle(inode_, OpenMode::kUnreadable);
  metanode_.write(inode_, 200, "x");
  TestNode& relay = *std::ranges::max_element(nodes_, {}, get_relayed_count);
  relay.get_process().pause();
  const auto write = start_write(metanode_, 300);
  simulator_.run_for(200ms);
  relay.get_process().resume();
  ASSERT_OK(wait_for_result(write));
  const uint64_t relayed_count = get_relayed_count(relay);
  metanode_.write(inode_, 400, "x");
  EXPECT_EQ(get_relayed_count(relay), relayed_count);
}

TEST_F(FileSystemFixture, InterleavedStreamsAreFlushedEveryTwoSecondsAndAfterTheirEnd) {
  simulator_.get_config().flush_interval = 100ms;
  const InodeId inode = nodes_[2].create_file("file");
  const std::string data(300 * kKiB, 'x');
  uint64_t offset = 0;
  const auto write_steps = [&](int step_count) {
    for (int index = 0; index < 2 * step_count; ++index, offset += data.size()) {
      nodes_[index % 2].write(inode, offset, data);
      simulator_.run_for(100ms);
    }
  };
  write_steps(4);
  const uint64_t flush_count = simulator_.get_counter_total("flush_count");
  write_steps(10);
  EXPECT_EQ(simulator_.get_counter_total("flush_count") - flush_count, 2);

  // With 256 members, the interval is twice as long.
  while (nodes_.size() < 256)
    nodes_.emplace_back(simulator_.add_process(fmt::format("idle-{}", nodes_.size())));
  write_steps(4);
  const uint64_t later_flush_count = simulator_.get_counter_total("flush_count");
  write_steps(20);
  EXPECT_EQ(simulator_.get_counter_total("flush_count") - later_flush_count, 2);
  simulator_.run_for(WriteStream::kIdleTimeout);
  EXPECT_TRUE(nodes_[0].get_instance().get_inodes().get(inode)->dirty.is_empty());
}

}  // namespace
}  // namespace gyrefs::fs
