// A preloaded library that fails syscall(SYS_openat) with EACCES if the path matches the pattern $DENIED_PATHS, as a
// security module can. The daemon opens the files of other threads in /proc that way.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fnmatch.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/syscall.h>

long syscall(long number, ...) {
  static long (*next_syscall)(long, ...);
  if (next_syscall == NULL) next_syscall = dlsym(RTLD_NEXT, "syscall");
  long arguments[6];
  va_list list;
  va_start(list, number);
  for (int index = 0; index < 6; ++index) arguments[index] = va_arg(list, long);
  va_end(list);
  if (number == SYS_openat && fnmatch(getenv("DENIED_PATHS"), (const char*)arguments[1], 0) == 0) {
    errno = EACCES;
    return -1;
  }
  return next_syscall(number, arguments[0], arguments[1], arguments[2], arguments[3], arguments[4], arguments[5]);
}
