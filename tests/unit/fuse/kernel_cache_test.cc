#include "fuse/cache/kernel_cache.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include "fuse/caller/thread_state.h"
#include "runtime/combinators.h"
#include "simulator/assertions.h"
#include "simulator/simulator.h"

namespace gyrefs::fuse {
namespace {

using testing::ElementsAre;

// A kernel with one file, which is open for reading.
class KernelCacheTest : public testing::Test, public KernelInterface {
 protected:
  static inline const fs::Attributes kFile{.inode = 7, .mode = S_IFREG | 0644, .size = 100};

  KernelCacheTest() { node_->reader_count = 1; }

  Task<> send_notification(Notification notification) override {
    events_.emplace_back(notification.minimum_size > 0 ? "raise" : "invalidate");
    if (notification_duration_ > 0s)
      co_await simulator_.get_environment().runtime.sleep_for(notification_duration_);
    cached_.size = std::max(cached_.size, notification.minimum_size);
    if (page_unlocked_ && notification.minimum_size > 0) co_await page_unlocked_->wait();
  }
  Task<Result<AgentResult>> run_agent_command(AgentOperation operation, NodeId) override {
    if (!has_agent_) co_return make_error(EPERM);
    if (operation == AgentOperation::kReadCachedAttributes && late_reply_size_)
      cached_.size = *std::exchange(late_reply_size_, std::nullopt);
    if (operation != AgentOperation::kStat) co_return cached_;
    events_.emplace_back("stat");
    if (agent_released_) co_await agent_released_->wait();
    Request request = make_request(FUSE_GETATTR);
    request.is_from_agent = true;
    const uint64_t size = cache_.begin_getattr_reply(request, 0);
    if (dropped_reply_count_-- <= 0) cached_ = {.mode = node_->attributes.mode, .size = size};
    co_return cached_;
  }
  bool invalidate_attributes(NodeId) override { return true; }
  bool can_drop_attribute_replies() const override { return true; }
  bool is_agent_request(const Request& request) const override { return request.is_from_agent; }
  Task<> wait_for_readers(InodeId) override {
    events_.emplace_back("barrier");
    if (barrier_passed_) co_await barrier_passed_->wait();
  }
  Task<> wait_until_reply_is_applied(fuse_in_header) override { co_await reply_applied_.wait(); }
  Task<Result<bool>> is_blocked_in_truncation(fuse_in_header, bool) override { co_return inspect_thread_(); }
  Task<bool> may_wait_for_page(fuse_in_header, NodeId) override { co_return waits_for_page_; }
  Task<bool> is_in_page_fault(fuse_in_header) override { co_return is_in_page_fault_; }

  Request make_request(uint32_t opcode) {
    Request request{.header = {.opcode = opcode, .unique = ++request_count_, .pid = 5},
                    .node = node_,
                    .inode = kFile.inode,
                    .thread = std::make_shared<ThreadState>()};
    if (opcode == FUSE_WRITE) request.arguments.resize(sizeof(fuse_write_in));
    return request;
  }
  Status read_first_page(size_t file_size) {
    const auto read = [file_size]() -> Task<Reply> { co_return BufferList{Buffer::allocate(file_size)}; };
    return simulator_.run(cache_.read_pages(make_request(FUSE_READ), {0, kSectorSize}, read)).status();
  }
  // Returns the GETATTR of an agent that has lowered the size to 100, and waits for the page of a fault.
  Request block_marker_removal_on_page_fault() {
    EXPECT_OK(read_first_page(100));
    Request removal = make_request(FUSE_GETATTR);
    removal.thread->add_unapplied_reply(removal, *node_, SizeEffect::kNone).truncated_size = 100;
    inspect_thread_ = [] { return true; };
    is_in_page_fault_ = true;
    return removal;
  }
  void announce_size(uint64_t generation, uint64_t size) {
    simulator_.run(cache_.update_size(kFile.inode, generation, size));
  }

  Simulator simulator_{1};
  AgentResult cached_{.mode = kFile.mode, .size = kFile.size};
  std::vector<std::string> events_;
  Duration notification_duration_{};
  bool has_agent_ = true;
  bool is_in_page_fault_ = false;
  bool waits_for_page_ = false;
  // The kernel ignores this many replies to the agent.
  int dropped_reply_count_ = 0;
  // The kernel applies this size just before the agent next reads the cached attributes.
  std::optional<uint64_t> late_reply_size_;
  uint64_t request_count_ = 0;
  Event reply_applied_;
  // Without a value, no raise waits for a page.
  std::optional<Event> page_unlocked_;
  // Without a value, no splice barrier waits.
  std::optional<Event> barrier_passed_;
  // Without a value, an agent is idle.
  std::optional<Event> agent_released_;
  std::function<bool()> inspect_thread_ = [] { return false; };
  NodeTable nodes_{simulator_.get_environment().metrics};
  NodeReference node_ = nodes_.add_lookup(kFile, {FUSE_ROOT_ID, "file"});
  KernelCache cache_{simulator_.get_environment(), nodes_, *this};
};

TEST_F(KernelCacheTest, RaisesSizeWithOneNotification) {
  announce_size(0, 200);
  announce_size(0, 150);
  EXPECT_EQ(cached_.size, 200);
  EXPECT_THAT(events_, ElementsAre("raise"));
}

TEST_F(KernelCacheTest, AnnouncementOfAGrowingFileWaitsForAtMostTwoRaises) {
  notification_duration_ = 5ms;
  Runtime& runtime = simulator_.get_environment().runtime;
  Duration max_latency{};
  const auto announce = [&](uint64_t size) -> Task<> {
    const TimePoint start_time = runtime.get_time();
    co_await cache_.update_size(kFile.inode, 0, size);
    EXPECT_GE(cached_.size, size);
    max_latency = std::max(max_latency, runtime.get_time() - start_time);
  };
  TaskGroup tasks(runtime);
  for (uint64_t size = 200; size < 250; ++size) {
    tasks.spawn(announce(size));
    simulator_.run_for(4ms);
  }
  simulator_.run(tasks.join());
  EXPECT_LE(max_latency / 1ms, 2 * notification_duration_ / 1ms);
}

TEST_F(KernelCacheTest, RaisesSizeOfAClosedFileBeforeAStatReplyOnlyAfterGrowth) {
  node_->reader_count = 0;
  ASSERT_OK(simulator_.run(cache_.prepare_stat_reply(node_, TimePoint::max())));
  cache_.record_size(kFile.inode, 0, 200);
  EXPECT_TRUE(events_.empty());
  ASSERT_OK(simulator_.run(cache_.prepare_stat_reply(node_, TimePoint::max())));
  EXPECT_EQ(cached_.size, 200);
}

// A truncation can start before the kernel applies the reply, and stat then returns the cached size.
TEST_F(KernelCacheTest, LowersSizeOfAClosedFileBeforeAStatReply) {
  node_->reader_count = 0;
  cache_.record_size(kFile.inode, 1, 10);
  ASSERT_OK(simulator_.run(cache_.prepare_stat_reply(node_, TimePoint::max())));
  EXPECT_EQ(cached_.size, 10);
}

TEST_F(KernelCacheTest, DropsShortPageAndWaitsForItsReadersBeforeRaisingSize) {
  ASSERT_OK(read_first_page(100));
  announce_size(0, 200);
  EXPECT_THAT(events_, ElementsAre("invalidate", "barrier", "raise"));
}

TEST_F(KernelCacheTest, RepeatsStatUntilKernelHasLowerSize) {
  dropped_reply_count_ = 2;
  announce_size(1, 10);
  EXPECT_EQ(cached_.size, 10);
  EXPECT_THAT(events_, ElementsAre("stat", "stat", "stat"));
}

TEST_F(KernelCacheTest, RemovesTheMarkersOfManyFilesWithBoundedConcurrency) {
  constexpr size_t kFileCount = 1000;
  agent_released_.emplace();
  std::vector<NodeReference> nodes;
  for (fs::Attributes file = kFile; nodes.size() < kFileCount;) {
    ++file.inode;
    nodes.push_back(nodes_.add_lookup(file, {FUSE_ROOT_ID, std::to_string(file.inode)}));
    nodes.back()->reader_count = 1;
    cache_.remove_size_marker(nodes.back(), true);
  }
  simulator_.run_for(10ms);
  EXPECT_LE(events_.size(), 100);
  agent_released_->set();
  simulator_.run_for(1s);
  for (const NodeReference& node : nodes) ASSERT_FALSE(cache_.may_have_marker(*node));
}

TEST_F(KernelCacheTest, LowersUnstableSizeInBackground) {
  cache_.mark_size_unstable(*node_);
  dropped_reply_count_ = INT_MAX;
  announce_size(1, 10);
  EXPECT_EQ(cached_.size, 100);
  dropped_reply_count_ = 0;
  simulator_.run_for(1s);
  EXPECT_EQ(cached_.size, 10);
}

// An expected failure: some kernels cut a splice at the cached size before its READ.
TEST_F(KernelCacheTest, TruncationDuringALocalAllocationLeavesNoObsoleteSize) {
  cache_.mark_size_unstable(*node_);
  dropped_reply_count_ = INT_MAX;
  announce_size(1, 10);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(cached_.size, kFile.size), "cached_.size");
}

// The kernel drops the agent's replies during a truncation. A copy may take its length from the cached size.
class PendingTruncationTest : public KernelCacheTest {
 protected:
  static constexpr uint64_t kRequestedSize = 50;

  PendingTruncationTest() {
    cache_.begin_truncation(*node_, kRequestedSize);
    dropped_reply_count_ = INT_MAX;
  }
  void reply_to_truncation(uint64_t generation, uint64_t size) {
    fs::Attributes attributes = kFile;
    attributes.generation = generation;
    attributes.size = size;
    Request request = make_request(FUSE_SETATTR);
    request.arguments.resize(sizeof(fuse_setattr_in));
    request.deadline = TimePoint::max();
    cached_.size = simulator_.run(cache_.prepare_setattr_reply(request, attributes, false)).value().size;
    cache_.end_truncation(node_);
  }
};

TEST_F(PendingTruncationTest, RemoteTruncationLeavesNoObsoleteSizeAtWhichACopyEnds) {
  ++node_->pending_change_count;
  announce_size(1, 0);
  EXPECT_EQ(cached_.size, make_size_marker(0));
  announce_size(2, 200);
  EXPECT_TRUE(is_size_marker(cached_.size));
  reply_to_truncation(3, kRequestedSize);
  --node_->pending_change_count;
  EXPECT_EQ(cached_.size, kRequestedSize);
  EXPECT_FALSE(cache_.may_have_marker(*node_));
}

TEST_F(PendingTruncationTest, RequestedSizeSetsMarkerOnlyIfARemoteTruncationHasIt) {
  announce_size(1, kRequestedSize);
  EXPECT_EQ(cached_.size, kFile.size);
  simulator_.run(
      cache_.correct_size_between_writes(kFile.inode, simulator_.get_environment().runtime.get_time() + 1s));
  EXPECT_EQ(cached_.size, make_size_marker(kRequestedSize));
}

TEST_F(PendingTruncationTest, RemoteExtensionSetsNoMarker) {
  announce_size(1, 200);
  EXPECT_EQ(cached_.size, 200);
}

TEST_F(PendingTruncationTest, StatWaitsForTheTruncationAndAgentRemovesMarkerAfterItsFailure) {
  announce_size(1, 10);
  ASSERT_TRUE(is_size_marker(cached_.size));
  Event answered;
  TaskGroup tasks(simulator_.get_environment().runtime);
  tasks.spawn(set_event_after(cache_.prepare_stat_reply(node_, TimePoint::max()), &answered));
  simulator_.run_for(100ms);
  EXPECT_FALSE(answered.is_set());
  dropped_reply_count_ = 0;
  cache_.end_truncation(node_);
  simulator_.run_for(100ms);
  EXPECT_TRUE(answered.is_set());
  EXPECT_EQ(cached_.size, 10);
}

TEST_F(PendingTruncationTest, StatCouldReturnTheMarkerUntilTheFailedTruncationHasEnded) {
  announce_size(1, 10);
  cache_.end_truncation(node_);
  simulator_.run_for(100ms);
  EXPECT_TRUE(cache_.may_have_marker(*node_));
  EXPECT_TRUE(cache_.may_stat_return_cached_size(*node_, false));
  dropped_reply_count_ = 0;
  simulator_.run_for(1s);
  EXPECT_FALSE(cache_.may_have_marker(*node_));
}

// An append has taken its offset from the cached size of node_, and holds its inode lock. The file is
// truncated through a newer id, which has another inode lock.
class TruncationThroughNewerIdTest : public KernelCacheTest {
 protected:
  static constexpr uint64_t kAppendLength = 10;

  TruncationThroughNewerIdTest() {
    node_->is_superseded = true;
    newer_node_ = nodes_.add_lookup(kFile, {FUSE_ROOT_ID, "file"});
    reply_applied_.set();
  }
  Task<Result<AgentResult>> run_agent_command(AgentOperation operation, NodeId id) override {
    EXPECT_EQ(id, node_->id);
    if (operation == AgentOperation::kWaitForInodeLock) {
      co_await inode_unlocked_.wait();
      co_await cache_.run_locked_correction(node_);
    }
    co_return co_await KernelCacheTest::run_agent_command(operation, id);
  }
  Task<> truncate_to_zero() {
    fs::Attributes attributes = kFile;
    attributes.generation = 1;
    attributes.size = 0;
    Request request = make_request(FUSE_SETATTR);
    request.node = newer_node_;
    request.arguments.resize(sizeof(fuse_setattr_in));
    request.deadline = TimePoint::max();
    cache_.begin_truncation(*newer_node_, 0);
    ++newer_node_->pending_change_count;
    EXPECT_OK(co_await cache_.prepare_setattr_reply(request, attributes, false));
    --newer_node_->pending_change_count;
    cache_.end_truncation(newer_node_);
    size_after_truncation_ = cached_.size;
  }
  // The append is stored at offset 0, but the kernel raises its size from the earlier offset.
  void finish_append() {
    Request request = make_request(FUSE_WRITE);
    request.deadline = TimePoint::max();
    agent_released_.emplace();
    ASSERT_OK(simulator_.run(
        cache_.finish_extension(request, node_, 1, kFile.size + kAppendLength, kAppendLength)));
    cached_.size = kFile.size + kAppendLength;
    inode_unlocked_.set();
    agent_released_->set();
  }

  NodeReference newer_node_;
  Event inode_unlocked_;
  std::optional<uint64_t> size_after_truncation_;
  TaskGroup tasks_{simulator_.get_environment().runtime};
};

TEST_F(TruncationThroughNewerIdTest, ReturnsOnlyAfterTheAppendCannotRestoreTheEarlierSize) {
  ASSERT_NE(newer_node_->id, node_->id);
  tasks_.spawn(truncate_to_zero());
  simulator_.run_for(100ms);
  EXPECT_EQ(size_after_truncation_, std::nullopt);
  finish_append();
  simulator_.run(tasks_.join());
  EXPECT_EQ(size_after_truncation_, kAppendLength);
}

TEST_F(TruncationThroughNewerIdTest, SucceedsAfterATimeoutIfTheAppendStalls) {
  tasks_.spawn(truncate_to_zero());
  simulator_.run_for(3s);
  EXPECT_EQ(size_after_truncation_, 0);
  finish_append();
  simulator_.run_for(100ms);
  EXPECT_EQ(cached_.size, kAppendLength);
}

// The other SETATTR may wait for the inode lock of newer_node_ in the same way.
TEST_F(TruncationThroughNewerIdTest, DoesNotWaitForASetattrThatHoldsTheInodeLock) {
  ++node_->pending_change_count;
  tasks_.spawn(truncate_to_zero());
  simulator_.run_for(1ms);
  EXPECT_TRUE(size_after_truncation_.has_value());
}

TEST_F(KernelCacheTest, FailsAtDeadlineAndRaisesSizeOnlyAfterEarlierReplyIsApplied) {
  const Request request = make_request(FUSE_LINK);
  cache_.begin_unconditional_reply(request, *node_, 100);
  cache_.record_size(kFile.inode, 0, 200);
  EXPECT_ERROR(EIO, simulator_.run(cache_.synchronize_size(
                        node_, simulator_.get_environment().runtime.get_time() + 1min)));
  EXPECT_EQ(cached_.size, 100);
  reply_applied_.set();
  simulator_.run_for(1s);
  EXPECT_EQ(cached_.size, 200);
}

TEST_F(KernelCacheTest, RepeatsBlockedRaiseThatALateReplyHasUndone) {
  page_unlocked_.emplace();
  late_reply_size_ = kFile.size;
  Event announced;
  const Request request = make_request(FUSE_READ);
  const auto read = [&]() -> Task<Reply> {
    co_await announced.wait();
    co_return BufferList{Buffer::allocate(200)};
  };
  TaskGroup tasks(simulator_.get_environment().runtime);
  tasks.spawn(set_event_after(cache_.read_pages(request, {0, kSectorSize}, read), &*page_unlocked_));
  tasks.spawn(set_event_after(cache_.update_size(kFile.inode, 0, 200), &announced));
  simulator_.run_for(1s);
  EXPECT_TRUE(page_unlocked_->is_set());
  EXPECT_EQ(cached_.size, 200);
}

TEST_F(KernelCacheTest, FailsShortPageReadIfSizeCannotBeLowered) {
  has_agent_ = false;
  announce_size(1, 10);
  EXPECT_ERROR(EIO, read_first_page(10));
  EXPECT_TRUE(node_->is_superseded);
}

TEST_F(KernelCacheTest, KeepsMarkerOfSuspendedSizeDuringPermissionChange) {
  simulator_.run(cache_.suspend_size(kFile.inode));
  simulator_.run(cache_.update_permissions(kFile.inode, 1, {.mode = S_IFREG | 0600}));
  EXPECT_EQ(cached_.mode, S_IFREG | 0600);
  EXPECT_EQ(cached_.size, kSizeMarker);
  cache_.resume_size(kFile.inode);
  simulator_.run_for(1s);
  EXPECT_EQ(cached_.size, 100);
}

TEST_F(KernelCacheTest, RefusesOptionalMarkerWithPinOrWithoutAgent) {
  const auto is_accepted = [&] { return simulator_.run(cache_.try_to_suspend_size(kFile.inode)) != nullptr; };
  has_agent_ = false;
  EXPECT_FALSE(is_accepted());
  has_agent_ = true;
  ExactSizePin pin = node_->exact_size_pins.add_pin();
  EXPECT_FALSE(is_accepted());
  pin.reset();
  EXPECT_EQ(cached_.size, 100);
  EXPECT_TRUE(is_accepted());
  EXPECT_EQ(cached_.size, make_size_marker(100));
}

TEST_F(KernelCacheTest, SetsMarkerOnlyAfterReadersOfLastPageAndOfSizeHaveRun) {
  ASSERT_OK(read_first_page(100));
  cache_.record_size(kFile.inode, 0, kMiB);
  const Request request = make_request(FUSE_GETATTR);
  request.thread->add_unapplied_reply(request, *node_, SizeEffect::kRead);
  TaskGroup tasks(simulator_.get_environment().runtime);
  tasks.spawn(cache_.suspend_size(kFile.inode));
  simulator_.run_for(1min);
  EXPECT_THAT(events_, ElementsAre("invalidate", "barrier"));
  reply_applied_.set();
  simulator_.run_for(1s);
  EXPECT_TRUE(is_size_marker(cached_.size));
}

TEST_F(KernelCacheTest, FailsCallsAndKeepsMarkerUntilSizeIsResumed) {
  const auto size_needed = simulator_.run(cache_.try_to_suspend_size(kFile.inode));
  EXPECT_ERROR(EIO, read_first_page(100));
  EXPECT_ERROR(EIO, simulator_.run(cache_.restore_exact_size(
                        node_, simulator_.get_environment().runtime.get_time() + 1min)));
  EXPECT_TRUE(size_needed->is_set());
  EXPECT_TRUE(is_size_marker(cached_.size));
  announce_size(0, 200);
  cache_.resume_size(kFile.inode);
  ASSERT_OK(simulator_.run(cache_.restore_exact_size(node_, TimePoint::max())));
  EXPECT_EQ(cached_.size, 200);
}

TEST_F(KernelCacheTest, ReadsPageOfEarlierTruncationWhileItsThreadSleepsInNextRequest) {
  const Request request = make_request(FUSE_GETATTR);
  request.thread->add_unapplied_reply(request, *node_, SizeEffect::kNone).truncated_size = 50;
  inspect_thread_ = [] { return true; };
  EXPECT_FALSE(read_first_page(100).ok());
  inspect_thread_ = [&] {
    Request next_request = make_request(FUSE_GETATTR);
    request.thread->begin_request(next_request, TimePoint());
    return true;
  };
  EXPECT_OK(read_first_page(100));
}

TEST_F(KernelCacheTest, RepeatsPageReadThatOverlapsRemovalOfMarker) {
  simulator_.run(cache_.suspend_size(kFile.inode));
  const Request request = make_request(FUSE_GETATTR);
  request.thread->add_unapplied_reply(request, *node_, SizeEffect::kNone).truncated_size = 100;
  inspect_thread_ = [&] {
    cache_.resume_size(kFile.inode);
    return true;
  };
  // An append is in progress. Only the READs after the removal end at the kernel's size.
  const auto read = [&]() -> Task<Reply> {
    co_return BufferList{Buffer::allocate(cache_.may_have_marker(*node_) ? 200 : 100)};
  };
  EXPECT_OK(simulator_.run(cache_.read_pages(make_request(FUSE_READ), {0, kSectorSize}, read)));
}

TEST_F(KernelCacheTest, KeepsTruncatedSizeForPageFaultThatBlocksTheTruncation) {
  ASSERT_OK(read_first_page(100));
  const Request truncation = make_request(FUSE_GETATTR);
  truncation.thread->add_unapplied_reply(truncation, *node_, SizeEffect::kNone).truncated_size = 100;
  inspect_thread_ = [] { return true; };
  TaskGroup tasks(simulator_.get_environment().runtime);
  tasks.spawn(cache_.update_size(kFile.inode, 0, 200));
  simulator_.run_for(100ms);
  const auto read = [&]() -> Task<Reply> {
    co_return BufferList{Buffer::allocate(cache_.get_page_read_limit(*node_).value_or(200))};
  };
  EXPECT_ERROR(EINTR, simulator_.run(cache_.read_pages(make_request(FUSE_READ), {0, kSectorSize}, read)));
  is_in_page_fault_ = true;
  EXPECT_OK(simulator_.run(cache_.read_pages(make_request(FUSE_READ), {0, kSectorSize}, read)));
  EXPECT_EQ(cached_.size, 100);
  inspect_thread_ = [] { return false; };
  simulator_.run(tasks.join());
  EXPECT_EQ(cached_.size, 200);
}

TEST_F(KernelCacheTest, PageFaultThatBlocksTheRemovalOfAMarkerOutlastsAPauseOfTheDaemon) {
  const Request removal = block_marker_removal_on_page_fault();
  TaskGroup tasks(simulator_.get_environment().runtime);
  tasks.spawn(cache_.update_size(kFile.inode, 0, 200));
  simulator_.run_for(100ms);
  simulator_.get_driver().pause();
  simulator_.run_for(6s);
  simulator_.get_driver().resume();
  const auto read = [&]() -> Task<Reply> {
    co_await simulator_.sleep_for(500ms);
    co_return BufferList{Buffer::allocate(cache_.get_page_read_limit(*node_).value_or(200))};
  };
  EXPECT_OK(simulator_.run(cache_.read_pages(make_request(FUSE_READ), {0, kSectorSize}, read)));
  inspect_thread_ = [] { return false; };
  simulator_.run(tasks.join());
  EXPECT_EQ(cached_.size, 200);
}

// An open bug: the raise waits only for kMarkerRemovalTimeout, and the READ then has bytes that the agent
// would zero.
TEST_F(KernelCacheTest, StalledPageFaultThatBlocksTheRemovalOfAMarkerSucceeds) {
  const Request removal = block_marker_removal_on_page_fault();
  TaskGroup tasks(simulator_.get_environment().runtime);
  tasks.spawn(cache_.update_size(kFile.inode, 0, 200));
  const auto read = [&]() -> Task<Reply> {
    co_await simulator_.sleep_for(3s);
    co_return BufferList{Buffer::allocate(cache_.get_page_read_limit(*node_).value_or(200))};
  };
  const Reply reply = simulator_.run(cache_.read_pages(make_request(FUSE_READ), {0, kSectorSize}, read));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(reply.ok()), "reply");
  inspect_thread_ = [] { return false; };
  simulator_.run(tasks.join());
}

TEST_F(KernelCacheTest, PageReadBehindAStalledRaiseEndsAtTheOperationTimeout) {
  const Request request = make_request(FUSE_READ);
  const auto read_part = [](size_t size) -> Task<Reply> { co_return BufferList{Buffer::allocate(size)}; };
  announce_size(0, kSectorSize + 100);
  ASSERT_OK(simulator_.run(
      cache_.read_pages(request, {kSectorSize, 2 * kSectorSize}, std::bind_front(read_part, 100))));
  barrier_passed_.emplace();
  cache_.record_size(kFile.inode, 1, kSectorSize + 50);
  cache_.record_size(kFile.inode, 1, kSectorSize + 200);
  TaskGroup tasks(simulator_.get_environment().runtime);
  const auto read = std::bind_front(read_part, kSectorSize);
  Event answered;
  tasks.spawn(set_event_after(cache_.read_pages(request, {0, kSectorSize}, read), &answered));
  simulator_.run_for(2 * simulator_.get_environment().config.operation_timeout);
  EXPECT_TRUE(answered.is_set());
  barrier_passed_->set();
  simulator_.run(tasks.join());
}

TEST_F(KernelCacheTest, LowersSizeThatCopyRaisesAfterItHasWaitedForPage) {
  const Request copy = make_request(FUSE_COPY_FILE_RANGE);
  ASSERT_OK(simulator_.run(cache_.finish_extension(copy, node_, 0, 80)));
  reply_applied_.set();
  waits_for_page_ = true;
  announce_size(1, 0);
  EXPECT_EQ(cached_.size, 0);
  // The kernel would fill the page with zeros up to the end of the copy.
  EXPECT_ERROR(EINTR, read_first_page(0));
  cached_.size = 80;
  waits_for_page_ = false;
  simulator_.run_for(1s);
  EXPECT_EQ(cached_.size, 0);
  EXPECT_OK(read_first_page(0));
}

TEST_F(KernelCacheTest, LowersSizeThatWriteRaisesAfterItHasWaitedForPage) {
  const Request write = make_request(FUSE_WRITE);
  ASSERT_OK(simulator_.run(cache_.finish_extension(write, node_, 0, 80)));
  reply_applied_.set();
  waits_for_page_ = true;
  announce_size(1, 10);
  EXPECT_ERROR(EINTR, read_first_page(10));
  is_in_page_fault_ = true;
  EXPECT_OK(read_first_page(10));
  cached_.size = 80;
  waits_for_page_ = false;
  simulator_.run_for(1s);
  EXPECT_EQ(cached_.size, 10);
}

TEST_F(KernelCacheTest, FillsNoShortPageBelowAWriteThatWaitsForAnotherPage) {
  constexpr uint64_t kWriteEnd = 2 * kSectorSize + 80;
  announce_size(0, kWriteEnd);
  Request write = make_request(FUSE_WRITE);
  const fuse_write_in input{.offset = 2 * kSectorSize, .size = 80};
  std::memcpy(write.arguments.data(), &input, sizeof(input));
  ASSERT_OK(simulator_.run(cache_.finish_extension(write, node_, 0, kWriteEnd)));
  reply_applied_.set();
  waits_for_page_ = is_in_page_fault_ = true;
  announce_size(1, 10);
  const auto read = []() -> Task<Reply> { co_return BufferList{Buffer::allocate(10)}; };
  EXPECT_ERROR(EINTR, simulator_.run(cache_.read_pages(make_request(FUSE_READ), {0, 4 * kSectorSize}, read)));

  const Request request = make_request(FUSE_READ);
  std::optional<Reply> reply;
  TaskGroup tasks(simulator_.get_environment().runtime);
  tasks.spawn(internal::store_result(cache_.read_pages(request, {0, kSectorSize}, read), reply));
  simulator_.run_for(10ms);
  EXPECT_FALSE(reply.has_value());
  cached_.size = kWriteEnd;
  waits_for_page_ = false;
  simulator_.run_until([&] { return reply.has_value(); }, 1s);
  EXPECT_OK(reply.value());
  EXPECT_EQ(cached_.size, 10);
}

TEST_F(KernelCacheTest, FillsShortPageOfAPageFaultThatBlocksTwoWrites) {
  std::list<Request> writes;
  for (const uint32_t thread_id : {5, 6}) {
    Request& write = writes.emplace_back(make_request(FUSE_WRITE));
    write.header.pid = thread_id;
    const fuse_write_in input{.offset = kSectorSize};
    std::memcpy(write.arguments.data(), &input, sizeof(input));
    ASSERT_OK(simulator_.run(cache_.finish_extension(write, node_, 0, kSectorSize + 80)));
  }
  reply_applied_.set();
  waits_for_page_ = is_in_page_fault_ = true;
  announce_size(1, 10);
  ASSERT_EQ(node_->delayed_writes.size(), 2);
  int read_count = 0;
  const auto read = [&]() -> Task<Reply> {
    if (++read_count > 10) co_return make_error(ETIMEDOUT);
    co_return BufferList{Buffer::allocate(10)};
  };
  const TimePoint start_time = simulator_.get_time();
  EXPECT_OK(simulator_.run(cache_.read_pages(make_request(FUSE_READ), {0, kSectorSize}, read)));
  EXPECT_LT(simulator_.get_time() - start_time, 100ms);

  // The next request of the thread 5.
  ASSERT_OK(simulator_.run(cache_.finish_extension(make_request(FUSE_WRITE), node_, 1, 10)));
  EXPECT_EQ(node_->delayed_writes.size(), 1);
  waits_for_page_ = false;
}

// A delayed write has raised the size unnoticed. A reply lowers it again, and its thread waits for the page.
class DelayedWriteReplyTest : public KernelCacheTest {
 protected:
  static constexpr uint64_t kTruncatedSize = 10;

  DelayedWriteReplyTest() {
    EXPECT_OK(simulator_.run(cache_.finish_extension(write_, node_, 0, 80)));
    reply_applied_.set();
    waits_for_page_ = true;
    announce_size(1, kTruncatedSize);
  }
  void verify_appended_bytes_follow_the_zeroing() {
    waits_for_page_ = false;
    inspect_thread_ = [] { return true; };
    simulator_.run_for(10ms);
    cache_.record_size(kFile.inode, 1, 50);
    EXPECT_ERROR(EINTR, read_first_page(50));
    inspect_thread_ = [] { return false; };
    announce_size(1, 50);
    EXPECT_OK(read_first_page(50));
  }

  const Request write_ = make_request(FUSE_WRITE);
};

TEST_F(DelayedWriteReplyTest, LateAgentZeroesNoAppendedBytes) {
  Request request = make_request(FUSE_GETATTR);
  request.is_from_agent = true;
  EXPECT_EQ(cache_.begin_getattr_reply(request, 0), kTruncatedSize);
  verify_appended_bytes_follow_the_zeroing();
}

TEST_F(DelayedWriteReplyTest, StatZeroesNoAppendedBytes) {
  const Request request = make_request(FUSE_GETATTR);
  cache_.begin_getattr_reply(request, kTruncatedSize);
  verify_appended_bytes_follow_the_zeroing();
}

TEST_F(DelayedWriteReplyTest, LookupZeroesNoAppendedBytes) {
  const Request request = make_request(FUSE_LOOKUP);
  ASSERT_OK(simulator_.run(cache_.make_entry_reply(request, node_, 1)));
  verify_appended_bytes_follow_the_zeroing();
}

TEST_F(KernelCacheTest, FillsNoShortPageWhileTheNextPageIsLocked) {
  Event next_page_read;
  const auto read_next_page = [&]() -> Task<Reply> {
    co_await next_page_read.wait();
    co_return BufferList();
  };
  const auto read = []() -> Task<Reply> { co_return BufferList{Buffer::allocate(kFile.size)}; };
  Event next_page_filled;
  Event short_page_filled;
  TaskGroup tasks(simulator_.get_environment().runtime);
  tasks.spawn(set_event_after(
      cache_.read_pages(make_request(FUSE_READ), {kSectorSize, 2 * kSectorSize}, read_next_page),
      &next_page_filled));
  tasks.spawn(set_event_after(cache_.read_pages(make_request(FUSE_READ), {0, kSectorSize}, read),
                              &short_page_filled));
  simulator_.run_for(100ms);
  EXPECT_FALSE(short_page_filled.is_set());
  next_page_read.set();
  simulator_.run_for(10ms);
  EXPECT_TRUE(short_page_filled.is_set());
}

TEST_F(KernelCacheTest, RaisesSizeToEndOfAppendWithStaleOffset) {
  const Request request = make_request(FUSE_WRITE);
  ASSERT_OK(simulator_.run(cache_.finish_extension(request, node_, 0, 110, 510)));
  EXPECT_EQ(cached_.size, 510);
  EXPECT_FALSE(cache_.may_be_append_offset(*node_, 100, 100));
  EXPECT_TRUE(cache_.may_be_append_offset(*node_, 100, 510));
}

TEST_F(KernelCacheTest, AppendsThatOthersHaveFollowedShareOneLateRaiseOfAWriteOnlyFile) {
  node_->reader_count = 0;
  reply_applied_.set();
  const auto finish_append = [&](uint64_t cached_end, uint64_t append_end, uint64_t file_size) {
    cache_.record_minimum_size(kFile.inode, 0, file_size);
    const Request request = make_request(FUSE_WRITE);
    ASSERT_OK(simulator_.run(cache_.finish_extension(request, node_, 0, cached_end, append_end)));
  };
  finish_append(110, 510, 600);
  finish_append(120, 710, 800);
  EXPECT_TRUE(events_.empty());
  EXPECT_TRUE(cache_.may_be_append_offset(*node_, 100, 120));
  simulator_.run_for(1s);
  EXPECT_THAT(events_, ElementsAre("raise"));
  EXPECT_EQ(cached_.size, 800);
  finish_append(810, 910, 910);
  EXPECT_EQ(cached_.size, 910);
}

TEST_F(KernelCacheTest, WriteRulesOutAppendsBelowAnAnnouncedSize) {
  announce_size(0, 500);
  EXPECT_TRUE(cache_.may_be_append_offset(*node_, 100, 300));
  const Request request = make_request(FUSE_WRITE);
  ASSERT_OK(simulator_.run(cache_.finish_extension(request, node_, 0, 200)));
  EXPECT_FALSE(cache_.may_be_append_offset(*node_, 100, 300));
  EXPECT_TRUE(cache_.may_be_append_offset(*node_, 100, 500));
}

}  // namespace

}  // namespace gyrefs::fuse
