#include "fuse/caller/call_timer.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <random>

#include "fuse/node_table.h"

namespace gyrefs::fuse {
namespace {

class CallTimerTest : public testing::Test {
 protected:
  static constexpr Duration kTimeout = 55s;
  static constexpr Duration kCallLimit = 60s;
  static constexpr Duration kPromptLatency = 100us;
  static constexpr Duration kEndlessStall = 1h;
  static constexpr InodeId kDirectory = 1;
  static constexpr InodeId kFile = 100;

  struct Step {
    uint32_t opcode = 0;
    // Those below kFile are directories.
    InodeId inode = kFile;
    Duration latency = kPromptLatency;
    int error_number = 0;
    std::string arguments = {};
    // Of a LOOKUP.
    InodeId result = kFile;
  };

  // Advances the time to the reply, and returns false if that is a timeout.
  bool serve_request(uint32_t thread_id, const Step& step) {
    Request request{.header = {.opcode = step.opcode, .nodeid = step.inode, .pid = thread_id},
                    .arguments = step.arguments,
                    .node = std::make_shared<KernelNode>(),
                    .inode = step.inode};
    request.node->attributes.mode = step.inode < kFile ? S_IFDIR : S_IFREG;
    const TimePoint begin = now_;
    request.deadline = timer_.begin_request(request, calls_[thread_id], begin);
    const bool is_in_time = begin + step.latency < request.deadline;
    now_ = is_in_time ? begin + step.latency : std::max(request.deadline, begin + kPromptLatency);
    const int error_number = is_in_time ? step.error_number : EIO;
    const Reply reply =
        error_number == 0 ? make_reply(fuse_entry_out{.nodeid = step.result}) : make_error(error_number);
    timer_.end_request(request, reply, calls_[thread_id], begin, now_);
    return is_in_time;
  }

  // Serves `steps` up to the first timeout, and returns false after one.
  bool serve_call(uint32_t thread_id, const std::vector<Step>& steps) {
    return std::ranges::all_of(steps, [&](const Step& step) { return serve_request(thread_id, step); });
  }

  // Returns the steps that resolve the directories from `first` to `last`, each of which contains the next.
  static std::vector<Step> make_walk(InodeId first, InodeId last, Duration latency) {
    std::vector<Step> steps;
    for (InodeId directory = first; directory < last; ++directory) {
      steps.push_back({FUSE_GETATTR, directory});
      steps.push_back(
          {.opcode = FUSE_LOOKUP, .inode = directory, .latency = latency, .result = directory + 1});
    }
    return steps;
  }

  Duration get_elapsed_time() const { return now_ - TimePoint(); }

  CallTimer timer_{kTimeout};
  std::map<uint32_t, CallState> calls_;
  TimePoint now_;
};

TEST_F(CallTimerTest, PathResolutionSharesOneTimeout) {
  for (const Duration latency : {7500ms, 1500ms}) {
    std::vector<Step> steps;
    for (InodeId directory = 1; directory < 50; ++directory)
      steps.insert(steps.end(), {{FUSE_GETATTR, directory}, {FUSE_LOOKUP, directory, latency}});
    const TimePoint start_time = now_ += 10s;
    EXPECT_FALSE(serve_call(1, steps));
    EXPECT_GE(now_ - start_time, kTimeout);
    EXPECT_LT(now_ - start_time, kCallLimit);
  }
}

TEST_F(CallTimerTest, PauseOfTheDaemonCountsTowardTheTimeoutOfQueuedRequests) {
  const std::map<Duration, Duration> timeouts_by_pause{
      {500ms, kTimeout}, {40s, 15s}, {54s, 8s}, {1h, kTimeout}};
  for (const auto& [pause, expected_timeout] : timeouts_by_pause) {
    timer_.record_heartbeat(now_ += 1h);
    const TimePoint start_time = now_ += pause;
    EXPECT_FALSE(serve_request(1, {FUSE_GETATTR, kFile, kEndlessStall}));
    EXPECT_EQ(now_ - start_time, expected_timeout);
  }
}

TEST_F(CallTimerTest, CallThatBeginsAfterAPauseOfTheDaemonHasItsWholeTimeout) {
  timer_.record_heartbeat(now_);
  now_ += 40s;
  ASSERT_TRUE(serve_request(1, {FUSE_WRITE}));
  EXPECT_TRUE(serve_request(1, {FUSE_WRITE, kFile, kTimeout - 1s}));
}

TEST_F(CallTimerTest, StallsOfOnePathShareOneTimeoutAcrossPromptRequests) {
  ASSERT_TRUE(serve_call(1, make_walk(1, 2, 40s)));
  ASSERT_TRUE(serve_call(1, make_walk(2, 20, 300ms)));
  // A symbolic link to an absolute path, and the second path of a rename.
  ASSERT_TRUE(serve_request(1, {FUSE_READLINK, 20}));
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(serve_call(1, make_walk(1, 10, 300ms)));
  EXPECT_FALSE(serve_call(1, make_walk(10, 11, 40s)));
  EXPECT_EQ(get_elapsed_time(), kTimeout);
}

TEST_F(CallTimerTest, QueuedWriteCountsTheWaitOfTheLockHolderForAPage) {
  const std::string arguments(sizeof(fuse_read_in), '\0');
  ASSERT_TRUE(serve_request(1, {FUSE_WRITE, kFile, 40s}));
  ASSERT_TRUE(serve_request(2, {FUSE_GETATTR}));
  ASSERT_TRUE(serve_request(2, {.opcode = FUSE_READ, .latency = 5s, .arguments = arguments}));
  EXPECT_FALSE(serve_request(3, {FUSE_WRITE, kFile, kEndlessStall}));
  EXPECT_EQ(get_elapsed_time(), kTimeout);
}

TEST_F(CallTimerTest, QueryAfterTimeoutOfCommandHasItsWholeTimeout) {
  ASSERT_FALSE(serve_request(1, {FUSE_SETXATTR, kDirectory, kEndlessStall}));
  EXPECT_TRUE(serve_request(2, {FUSE_GETXATTR, kDirectory, kTimeout - 1s}));
}

TEST_F(CallTimerTest, LongPathWithoutAStallHasOneTimeout) {
  EXPECT_FALSE(serve_call(1, make_walk(1, 99, 900ms)));
  EXPECT_LT(get_elapsed_time(), kCallLimit);
}

TEST_F(CallTimerTest, LoopOfPathResolutionsOutlastsTheTimeoutOfAStalledCall) {
  for (const Duration idle_time : {0ms, 400ms}) {
    const TimePoint start_time = now_ += kCallLimit;
    ASSERT_TRUE(serve_call(1, make_walk(1, 2, 50s)));
    while (now_ <= start_time + kCallLimit) {
      now_ += idle_time;
      ASSERT_TRUE(serve_call(1, make_walk(1, 3, 50ms)));
    }
    EXPECT_TRUE(serve_call(1, make_walk(1, 2, 50s)));
  }
  now_ += 10s;
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(serve_call(1, make_walk(1, 10, 900ms)));
}

TEST_F(CallTimerTest, LinkSharesOneTimeoutWithThePermissionCheckOfItsSource) {
  EXPECT_FALSE(serve_call(1, {{FUSE_LOOKUP, kDirectory, 20s},
                              {FUSE_GETATTR, kDirectory},
                              {FUSE_LOOKUP, kDirectory, 1ms, ENOENT},
                              {FUSE_GETATTR, kFile, 20s},
                              {FUSE_GETATTR, kDirectory},
                              {FUSE_LINK, kDirectory, 20s}}));
  EXPECT_EQ(get_elapsed_time(), kTimeout);
}

TEST_F(CallTimerTest, ExecutionSharesOneTimeoutWithItsInterpreterButNotWithTheProgram) {
  const auto make_open = [](InodeId inode, uint32_t flags, Duration latency) {
    return Step{FUSE_OPEN, inode, latency, 0, std::string(get_structure_bytes(fuse_open_in{.flags = flags}))};
  };
  const std::vector<Step> execution{make_open(kFile, kExecutionOpenFlag, 15s),
                                    {FUSE_READ, kFile, 15s},
                                    {FUSE_GETATTR, kDirectory},
                                    {FUSE_LOOKUP, kDirectory},
                                    make_open(kFile + 1, kExecutionOpenFlag, 15s)};
  ASSERT_TRUE(serve_call(1, execution));
  EXPECT_FALSE(serve_request(1, {FUSE_READ, kFile + 1, 15s}));
  EXPECT_EQ(get_elapsed_time(), kTimeout);
  now_ += 10s;
  ASSERT_TRUE(serve_call(1, execution));
  EXPECT_TRUE(serve_call(1, {make_open(kFile + 2, 0, 1ms), {FUSE_READ, kFile + 2, 50s}}));
}

TEST_F(CallTimerTest, RequestsOfOneSendfileShareOneTimeout) {
  ASSERT_TRUE(serve_request(1, {FUSE_WRITE, kFile, 30s}));
  calls_[1].sendfile_call = SendfileCall();
  for (int count = 0; count < 100; ++count)
    ASSERT_TRUE(serve_call(1, {{FUSE_READ, kFile + 1, 10ms}, {FUSE_WRITE, kFile, 10ms}}));
  EXPECT_FALSE(serve_request(1, {FUSE_WRITE, kFile, 30s}));
  EXPECT_EQ(get_elapsed_time(), kTimeout);
}

TEST_F(CallTimerTest, PathSharesOneTimeoutAcrossAnyNumberOfParentComponents) {
  ASSERT_TRUE(serve_call(1, make_walk(1, 2, 40s)));
  for (int count = 0; count < 1000; ++count) ASSERT_TRUE(serve_call(1, make_walk(1, 3, 1ms)));
  // The path leads through another file system.
  now_ += 10s;
  EXPECT_FALSE(serve_call(1, make_walk(1, 2, 40s)));
  EXPECT_EQ(get_elapsed_time(), kTimeout + 10s);
}

TEST_F(CallTimerTest, KnownPathWithParentComponentsHasOneTimeoutWithoutAStall) {
  PathCall call;
  for (int count = 0; count < 200; ++count) call.path += "a/../";
  ASSERT_TRUE(serve_call(1, make_walk(1, 2, 600ms)));
  calls_[1].record_path_call(call);
  int count = 1;
  while (count < 200 && serve_call(1, make_walk(1, 2, 600ms))) ++count;
  EXPECT_GE(get_elapsed_time(), kTimeout);
  EXPECT_LT(get_elapsed_time(), kCallLimit);
}

TEST_F(CallTimerTest, LoopOfEqualPathsWithAParentComponentDoesNotFail) {
  for (int count = 0; count < 1000; ++count) {
    ASSERT_TRUE(serve_call(1, make_walk(1, 2, 600ms)));
    calls_[1].record_path_call(PathCall{.path = "a/../a"});
  }
}

TEST_F(CallTimerTest, CallWithAnotherPathGetsAFullTimeout) {
  for (int index = 0; index < 10; ++index) {
    const PathCall call{.path = std::to_string(index)};
    if (index > 0) calls_[1].record_path_call(call);
    ASSERT_TRUE(serve_call(1, make_walk(1, 2, 40s)));
    calls_[1].record_path_call(call);
  }
}

TEST_F(CallTimerTest, PageReadsShareATimeoutOnlyWithinOneCallOrAfterAFailure) {
  const Step read{.opcode = FUSE_READ, .latency = 40s, .arguments = std::string(sizeof(fuse_read_in), '\0')};
  // Three page faults, and two reading calls.
  for (const std::optional<uint64_t> read_count : {std::optional<uint64_t>(), {}, {}}) {
    calls_[1].record_page_reader(read_count);
    ASSERT_TRUE(serve_request(1, read));
  }
  calls_[1].finished_read_count = 1;
  calls_[1].record_page_reader(2);
  const TimePoint start_time = now_;
  ASSERT_TRUE(serve_request(1, read));
  calls_[1].record_page_reader(2);
  EXPECT_FALSE(serve_request(1, read));
  calls_[1].record_page_reader(std::nullopt);
  EXPECT_FALSE(serve_request(1, read));
  EXPECT_LT(now_ - start_time, kCallLimit);
}

TEST_F(CallTimerTest, CallAfterAWatchedCallGetsAFullTimeout) {
  ASSERT_TRUE(serve_call(1, make_walk(1, 2, 50s)));
  calls_[1].end_sendfile_call();
  EXPECT_TRUE(serve_call(1, make_walk(1, 2, 50s)));
}

TEST_F(CallTimerTest, PollingLoopWithOccasionalStallsDoesNotFail) {
  for (int count = 0; count < 1000; ++count) {
    ASSERT_TRUE(serve_call(1, make_walk(1, 2, count % 5 == 0 ? 15s : 1ms)));
    now_ += 1s;
  }
}

TEST_F(CallTimerTest, StalledLookupWaitsForLockHoldersThatCanOutlastItsCall) {
  const Request lookup{.header = {.opcode = FUSE_LOOKUP, .pid = 1}, .deadline = now_ + kTimeout};
  std::array<std::optional<PendingRequest>, 3> pending;
  timer_.add_pending_request({.header = {.opcode = FUSE_MKDIR}, .deadline = lookup.deadline + 1s},
                             pending[0].emplace());
  timer_.add_pending_request({.header = {.opcode = FUSE_READ}, .deadline = lookup.deadline + 9s},
                             pending[1].emplace());
  timer_.add_pending_request({.header = {.opcode = FUSE_MKDIR}, .deadline = lookup.deadline + 9s},
                             pending[2].emplace());
  EXPECT_TRUE(timer_.find_later_lock_holders(lookup, now_, now_ + kPromptLatency).empty());
  EXPECT_EQ(timer_.find_later_lock_holders(lookup, lookup.deadline, lookup.deadline).size(), 1);
  const auto holders = timer_.find_later_lock_holders(lookup, now_, now_ + 10s);
  ASSERT_EQ(holders.size(), 1);
  EXPECT_FALSE(holders[0]->is_set());
  pending[2].reset();
  EXPECT_TRUE(holders[0]->is_set());
}

TEST_F(CallTimerTest, RetryAfterEstaleAndTruncationBelongToTheOpen) {
  EXPECT_FALSE(
      serve_call(1, {{FUSE_LOOKUP, kDirectory, 10s},
                     {FUSE_GETATTR, kFile, 10s},
                     {FUSE_OPEN, kFile, 10s, ESTALE},
                     {FUSE_LOOKUP, kDirectory, 10s},
                     {FUSE_OPEN, kFile, 10s},
                     {.opcode = FUSE_GETXATTR,
                      .error_number = EOPNOTSUPP,
                      .arguments = std::string(sizeof(fuse_getxattr_in), '\0') + "security.capability"},
                     {FUSE_SETATTR, kFile, kEndlessStall}}));
  EXPECT_EQ(get_elapsed_time(), kTimeout);
}

TEST_F(CallTimerTest, RequestThatTheKernelRepeatsFailsAtOnce) {
  for (const uint32_t opcode : {FUSE_LOOKUP, FUSE_READ}) {
    const TimePoint start_time = now_ += 10s;
    EXPECT_FALSE(serve_request(1, {opcode, kFile, kEndlessStall}));
    EXPECT_FALSE(serve_request(1, {opcode, kFile, kEndlessStall}));
    EXPECT_EQ(now_ - start_time, kTimeout + kPromptLatency);
  }
}

TEST_F(CallTimerTest, TruncationAfterAFailedAsynchronousWriteBelongsToItsCall) {
  ASSERT_TRUE(serve_request(1, {FUSE_WRITE, kFile, 8s, EIO}));
  EXPECT_FALSE(serve_request(1, {FUSE_SETATTR, kFile, kEndlessStall}));
  EXPECT_EQ(get_elapsed_time(), kTimeout);
}

TEST_F(CallTimerTest, ExitSharesOneTimeoutAmongItsDescriptors) {
  EXPECT_FALSE(serve_request(1, {FUSE_SETLKW, kFile, kEndlessStall}));
  for (InodeId inode = kFile; inode < kFile + 1000; ++inode)
    serve_request(1, {FUSE_FLUSH, inode, kEndlessStall});
  EXPECT_LT(get_elapsed_time(), kCallLimit);
}

TEST_F(CallTimerTest, RetryOfTheApplicationGetsAFullTimeout) {
  EXPECT_FALSE(serve_request(1, {FUSE_WRITE, kFile, kEndlessStall}));
  EXPECT_TRUE(serve_request(1, {FUSE_WRITE, kFile, 54s}));
  for (int count = 0; count < 2; ++count)
    EXPECT_FALSE(serve_request(1, {FUSE_LOOKUP, kDirectory, kEndlessStall}));
  EXPECT_TRUE(serve_request(1, {FUSE_LOOKUP, kDirectory, 54s}));
}

TEST_F(CallTimerTest, SlowCallsInALoopDoNotFail) {
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(serve_request(1, {FUSE_WRITE, kFile, 20s}));
  }
  for (int count = 0; count < 100; ++count) {
    ASSERT_TRUE(serve_call(
        1, {{FUSE_GETATTR, kDirectory}, {FUSE_LOOKUP, kDirectory, 20s}, {FUSE_GETATTR, kFile, 20s}}));
  }
  // A new process for each call.
  for (uint32_t thread_id = 2; thread_id < 100; ++thread_id) {
    ASSERT_TRUE(serve_call(
        thread_id,
        {{FUSE_GETATTR, kDirectory}, {FUSE_LOOKUP, kDirectory, 1ms, ENOENT}, {FUSE_MKDIR, kDirectory, 20s}}));
  }
}

TEST_F(CallTimerTest, BusyThreadGetsAFullTimeoutAfterTheLimitOfAStalledCall) {
  ASSERT_TRUE(serve_request(1, {FUSE_LOOKUP, kDirectory, 54s}));
  while (get_elapsed_time() <= kCallLimit) ASSERT_TRUE(serve_request(1, {FUSE_LOOKUP, kDirectory, 10ms}));
  EXPECT_TRUE(serve_request(1, {FUSE_LOOKUP, kDirectory, 54s}));
  while (get_elapsed_time() < 10min) ASSERT_TRUE(serve_request(1, {FUSE_LOOKUP, kDirectory, 900ms}));
}

TEST_F(CallTimerTest, CallsThatAreQueuedBehindATimeoutFailAtOnce) {
  for (uint32_t thread_id = 1; thread_id < 1000; ++thread_id)
    EXPECT_FALSE(serve_request(thread_id, {FUSE_WRITE, kFile, kEndlessStall}));
  EXPECT_LT(get_elapsed_time(), kTimeout + 1s);
}

TEST_F(CallTimerTest, CallThatIsQueuedBehindASuccessfulStallGetsTheRestOfTheTimeout) {
  ASSERT_TRUE(serve_request(1, {FUSE_WRITE, kFile, 30s}));
  ASSERT_TRUE(serve_request(2, {FUSE_WRITE, kFile, 20s}));
  EXPECT_FALSE(serve_request(3, {FUSE_WRITE, kFile, kEndlessStall}));
  EXPECT_EQ(get_elapsed_time(), kTimeout);
}

TEST_F(CallTimerTest, QueuedOpenCountsThePromptRequestsThatFollowTheStallOfARename) {
  ASSERT_TRUE(serve_request(1, {FUSE_GETATTR, kDirectory}));
  ASSERT_TRUE(serve_request(2, {FUSE_GETATTR, kDirectory}));
  ASSERT_TRUE(serve_call(
      1,
      {{FUSE_LOOKUP, kDirectory, 7s}, {FUSE_LOOKUP, kDirectory, 750ms}, {FUSE_RENAME, kDirectory, 750ms}}));
  EXPECT_FALSE(serve_request(2, {FUSE_LOOKUP, kDirectory, kEndlessStall}));
  EXPECT_LT(get_elapsed_time(), kTimeout + 1s);
}

TEST_F(CallTimerTest, PromptCallsDoNotPassOnTheStartOfAStalledCall) {
  ASSERT_TRUE(serve_request(1, {FUSE_WRITE, kFile, 30s}));
  for (uint32_t thread_id = 2; thread_id < 10; ++thread_id)
    ASSERT_TRUE(serve_request(thread_id, {FUSE_WRITE, kFile + thread_id, 500ms}));
  EXPECT_TRUE(serve_request(10, {FUSE_WRITE, kFile + 10, 54s}));
}

TEST_F(CallTimerTest, StaggeredWritesDoNotPassOnTheStartOfAStalledWrite) {
  ASSERT_TRUE(serve_request(1, {FUSE_WRITE, kFile, 1500ms}));
  for (uint32_t thread_id = 2; thread_id < 100; ++thread_id) {
    now_ += 500ms;
    ASSERT_TRUE(serve_request(thread_id, {FUSE_WRITE}));
  }
  EXPECT_TRUE(serve_request(100, {FUSE_WRITE, kFile, 54s}));
}

TEST_F(CallTimerTest, QueueOfWritesKeepsTheTimeoutOfItsStall) {
  ASSERT_TRUE(serve_request(1, {FUSE_WRITE, kFile, 30s}));
  for (uint32_t thread_id = 2; thread_id < 128; ++thread_id)
    ASSERT_TRUE(serve_request(thread_id, {FUSE_WRITE, kFile, 60ms}));
  EXPECT_FALSE(serve_request(128, {FUSE_WRITE, kFile, kEndlessStall}));
  EXPECT_EQ(get_elapsed_time(), kTimeout);
}

TEST_F(CallTimerTest, QueueOfWritesThatAdvancesOutlastsTheLimitOfACall) {
  ASSERT_TRUE(serve_request(1, {FUSE_WRITE, kFile, 1500ms}));
  for (uint32_t thread_id = 2; thread_id < 2048; ++thread_id)
    ASSERT_TRUE(serve_request(thread_id, {FUSE_WRITE, kFile, 60ms}));
  // An expected failure: the kernel runs the appends of a mount one at a time.
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_elapsed_time(), kCallLimit), "kCallLimit");
}

TEST_F(CallTimerTest, RandomCallFailsOnlyIfItStallsOrFollowsATimeoutUnderItsLock) {
  constexpr std::array<uint32_t, 5> kOpcodes{FUSE_WRITE, FUSE_WRITE, FUSE_FSYNC, FUSE_FALLOCATE,
                                             FUSE_SETXATTR};
  constexpr std::array<Duration, 4> kMaxIdleTimes{1ms, 40ms, 300ms, 1100ms};
  std::mt19937 random(1);
  const auto draw_duration = [&](Duration max_duration) { return max_duration / 1000 * (random() % 1000); };
  std::map<InodeId, TimePoint> timeout_times;
  for (int round = 0; round < 400; ++round) {
    const Duration max_idle_time = kMaxIdleTimes.at(random() % kMaxIdleTimes.size());
    const uint32_t inode_count = 1 + random() % 2;
    for (int index = 0; index < 300; ++index) {
      const bool stalls = index == 0 || random() % 200 == 0;
      const Step step{index == 0 ? FUSE_WRITE : kOpcodes.at(random() % kOpcodes.size()),
                      kFile + random() % inode_count,
                      stalls ? CallTimer::kStallDuration + draw_duration(kCallLimit)
                             : draw_duration(CallTimer::kStallDuration)};
      now_ += draw_duration(max_idle_time);
      const bool follows_timeout =
          timeout_times.contains(step.inode) && now_ <= timeout_times[step.inode] + CallTimer::kStallDuration;
      if (serve_request(1 + random() % 2048, step)) continue;
      ASSERT_TRUE(stalls || follows_timeout) << "round " << round << ", request " << index;
      timeout_times[step.inode] = now_;
    }
  }
}

TEST_F(CallTimerTest, RenamesOfDifferentDirectoriesShareOneTimeout) {
  constexpr uint32_t kThreadCount = 50;
  for (uint32_t thread_id = 1; thread_id <= kThreadCount; ++thread_id)
    ASSERT_TRUE(serve_request(thread_id, {FUSE_GETATTR, thread_id}));
  for (uint32_t thread_id = 1; thread_id <= kThreadCount; ++thread_id) {
    ASSERT_TRUE(serve_request(thread_id, {FUSE_LOOKUP, thread_id}));
    EXPECT_FALSE(serve_request(thread_id, {FUSE_RENAME, thread_id, kEndlessStall}));
  }
  EXPECT_LT(get_elapsed_time(), kTimeout + 1s);
}

TEST_F(CallTimerTest, QueuedCreationsShareOneTimeout) {
  constexpr uint32_t kThreadCount = 5;
  for (uint32_t thread_id = 1; thread_id <= kThreadCount; ++thread_id)
    ASSERT_TRUE(serve_request(thread_id, {FUSE_GETATTR, kDirectory}));
  for (uint32_t thread_id = 1; thread_id <= kThreadCount; ++thread_id) {
    EXPECT_FALSE(serve_request(thread_id, {FUSE_GETATTR, kDirectory, kEndlessStall}));
    EXPECT_FALSE(serve_request(thread_id, {FUSE_LOOKUP, kDirectory, kEndlessStall}));
  }
  EXPECT_LT(get_elapsed_time(), kCallLimit);
}

TEST_F(CallTimerTest, StalledWritesOfDifferentFilesDoNotShareATimeout) {
  for (uint32_t thread_id = 1; thread_id < 50; ++thread_id)
    ASSERT_TRUE(serve_request(thread_id, {FUSE_WRITE, kFile + thread_id, 2500ms}));
}

// An expected failure: the requests equal those of threads that have all waited for the inode lock.
TEST_F(CallTimerTest, StalledWritesOfNewThreadsDoNotShareATimeout) {
  int timeout_count = 0;
  for (uint32_t thread_id = 1; thread_id < 50; ++thread_id)
    timeout_count += serve_request(thread_id, {FUSE_WRITE, kFile, 2500ms}) ? 0 : 1;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(timeout_count, 0), "timeout_count");
}

TEST_F(CallTimerTest, OtherCallsSucceedAfterATimeout) {
  EXPECT_FALSE(serve_request(1, {FUSE_WRITE, kFile, kEndlessStall}));
  EXPECT_TRUE(serve_request(2, {FUSE_FLUSH, kFile, 100ms}));
  EXPECT_TRUE(serve_request(3, {FUSE_WRITE, kFile + 1, 100ms}));
  // A path resolution cannot have waited for a lock before its first request.
  EXPECT_TRUE(
      serve_call(4, {{FUSE_GETATTR, kDirectory}, {FUSE_LOOKUP, kDirectory}, {FUSE_OPEN, kFile, 54s}}));
}

}  // namespace
}  // namespace gyrefs::fuse
