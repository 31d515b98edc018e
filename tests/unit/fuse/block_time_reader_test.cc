#include "fuse/caller/block_time_reader.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <future>
#include <latch>
#include <thread>

#include "runtime/linux/clocks.h"

namespace gyrefs::fuse {
namespace {

cpu_set_t get_affinity() {
  cpu_set_t affinity{};
  sched_getaffinity(0, sizeof(affinity), &affinity);
  return affinity;
}

TEST(BlockTimeReaderTest, ConvertsTheClockOfEachProcessorAndRestoresTheAffinity) {
  const std::atomic<bool> is_cancelled = false;
  if (!CallerThread(getpid(), is_cancelled).read_file("sched").ok()) GTEST_SKIP() << "no /proc/TID/sched";
  const cpu_set_t affinity = get_affinity();
  for (int processor = 0; processor < CPU_SETSIZE; ++processor) {
    if (!CPU_ISSET(processor, &affinity)) continue;
    const TimePoint start_time = get_boot_time();
    std::promise<uint32_t> thread_id;
    std::latch finished(1);
    const std::jthread blocked_thread([&] {
      cpu_set_t single_processor{};
      CPU_SET(processor, &single_processor);
      sched_setaffinity(0, sizeof(single_processor), &single_processor);
      thread_id.set_value(gettid());
      finished.wait();
    });
    const CallerThread thread(thread_id.get_future().get(), is_cancelled);
    EXPECT_TRUE(thread.wait_until_scheduled().ok());
    const Result<TimePoint> block_time = BlockTimeReader().read_block_time(thread);
    const TimePoint end_time = get_boot_time();
    finished.count_down();

    ASSERT_TRUE(block_time.ok()) << block_time.status();
    // The error of the clock's origin is at most the duration of its measurement.
    const Duration tolerance = end_time - start_time + 1ms;
    EXPECT_GE(*block_time, start_time - tolerance) << processor;
    EXPECT_LE(*block_time, end_time + tolerance) << processor;
    const cpu_set_t final_affinity = get_affinity();
    EXPECT_TRUE(CPU_EQUAL(&final_affinity, &affinity));
  }
}

}  // namespace
}  // namespace gyrefs::fuse
