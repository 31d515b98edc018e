#include "runtime/linux/thread_priority.h"

#include <sched.h>
#include <sys/resource.h>

namespace gyrefs::inline runtime {

void raise_thread_priority() {
  // The scheduler weighs it like 28 ordinary threads. A mount's supervisor has a higher priority.
  constexpr int kNiceValue = -15;
  // A policy or a higher priority that the administrator has chosen stays.
  if (sched_getscheduler(0) != SCHED_OTHER || getpriority(PRIO_PROCESS, 0) < 0) return;
  const sched_param parameters{};
  if (sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &parameters) == 0)
    setpriority(PRIO_PROCESS, 0, kNiceValue);
}

}  // namespace gyrefs::inline runtime
