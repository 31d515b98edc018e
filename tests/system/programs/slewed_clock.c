// A preloaded library that slews the clocks of a process as adjtimex would: all but CLOCK_MONOTONIC_RAW gain
// SLEW seconds in each second since the monotonic time START_TIME. Both are macros.
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const long long kNanosecondsPerSecond = 1000000000;

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (clock != CLOCK_REALTIME && clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME)
    return (int)syscall(SYS_clock_gettime, clock, time);
  struct timespec now;
  syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &now);
  syscall(SYS_clock_gettime, clock, time);
  const long long elapsed_time = now.tv_sec * kNanosecondsPerSecond + now.tv_nsec - START_TIME;
  const long long value =
      time->tv_sec * kNanosecondsPerSecond + time->tv_nsec + (long long)(elapsed_time * SLEW);
  *time = (struct timespec){value / kNanosecondsPerSecond, value % kNanosecondsPerSecond};
  return 0;
}
