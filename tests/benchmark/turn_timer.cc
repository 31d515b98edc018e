// With LD_PRELOAD, appends "PID MILLISECONDS" to the file TURN_TIMER_PATH for each turn of the main thread's
// event loop that takes over 10 ms of CPU time. CPU time, unlike elapsed time, does not depend on other
// processes.
#include <sys/epoll.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>
#include <fstream>

namespace {

double get_thread_milliseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved.
extern "C" int epoll_wait(int descriptor, epoll_event* events, int max_count, int timeout) {
  static thread_local const bool is_main_thread = gettid() == getpid();
  static thread_local double last_time = get_thread_milliseconds();
  const double time = get_thread_milliseconds();
  const char* const path = secure_getenv("TURN_TIMER_PATH");
  if (is_main_thread && path != nullptr && time - last_time > 10) {
    std::ofstream(path, std::ios::app) << getpid() << ' ' << time - last_time << '\n';
  }
  last_time = time;
  return epoll_pwait(descriptor, events, max_count, timeout, nullptr);
}
