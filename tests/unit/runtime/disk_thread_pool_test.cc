#include "runtime/linux/disk_thread_pool.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/thread_priority.h"

namespace gyrefs {
namespace {

int get_nice_value() { return getpriority(PRIO_PROCESS, 0); }

TEST(DiskThreadPoolTest, RaisesThePriorityOfItsThreadsOnlyOnRequest) {
  int raised_nice_value = 0;
  std::thread([&] {
    raise_thread_priority();
    raised_nice_value = get_nice_value();
  }).join();
  if (raised_nice_value == get_nice_value()) GTEST_SKIP() << "the process cannot raise its priority";
  LinuxRuntime runtime;
  for (const bool has_raised_priority : {false, true}) {
    DiskThreadPool pool(runtime.get_event_loop(), 1, has_raised_priority);
    int nice_value = 0;
    runtime.run(pool.execute([&] {
      nice_value = get_nice_value();
      return 0;
    }));
    EXPECT_EQ(nice_value, has_raised_priority ? raised_nice_value : get_nice_value());
  }
}

}  // namespace
}  // namespace gyrefs
