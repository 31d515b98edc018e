// A preloaded library that sets CLOCK_REALTIME back by 0.8 s, which is within the default max_clock_skew.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>

enum { kLagNanoseconds = 800000000, kNanosecondsPerSecond = 1000000000 };

int clock_gettime(clockid_t clock, struct timespec* time) {
  int (*const read_clock)(clockid_t, struct timespec*) = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = read_clock(clock, time);
  if (result != 0 || clock != CLOCK_REALTIME) return result;
  time->tv_nsec -= kLagNanoseconds;
  if (time->tv_nsec < 0) {
    time->tv_nsec += kNanosecondsPerSecond;
    --time->tv_sec;
  }
  return 0;
}
