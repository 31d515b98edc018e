#include "fuse/return_breakpoint.h"

#include <absl/cleanup/cleanup.h>
#include <linux/hw_breakpoint.h>
#include <linux/perf_event.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "runtime/linux/raw_calls.h"

namespace gyrefs::fuse {
namespace {

// The header page, and one page for samples.
size_t get_event_mapping_size() { return 2 * static_cast<size_t>(getpagesize()); }

}  // namespace

ReturnBreakpoint::~ReturnBreakpoint() {
  if (mapping_ != nullptr) syscall(SYS_munmap, mapping_, get_event_mapping_size());
}

Status ReturnBreakpoint::arm(const CallerThread& thread, const SystemCall& call) {
  perf_event_attr attributes{.type = PERF_TYPE_BREAKPOINT, .size = sizeof(attributes), .sample_period = 1};
  attributes.disabled = 1;
  attributes.exclude_kernel = 1;
  attributes.bp_type = HW_BREAKPOINT_X;
  attributes.bp_addr = call.program_counter;
  attributes.bp_len = sizeof(void*);
  const auto descriptor = static_cast<int>(
      syscall(SYS_perf_event_open, &attributes, thread.get_id(), -1, -1, PERF_FLAG_FD_CLOEXEC));
  if (descriptor < 0) return make_error(errno);
  const absl::Cleanup close_event = [descriptor] { close_raw(descriptor); };
  // Not mmap(), for the reason given in raw_calls.h.
  const int64_t address =
      syscall(SYS_mmap, nullptr, get_event_mapping_size(), PROT_READ, MAP_SHARED, descriptor, 0L);
  if (address < 0) return make_error(errno);
  mapping_ = reinterpret_cast<perf_event_mmap_page*>(address);  // NOLINT(performance-no-int-to-ptr)
  return send_raw_ioctl(descriptor, PERF_EVENT_IOC_REFRESH, 1L) == 0 ? Status() : make_error(errno);
}

bool ReturnBreakpoint::has_triggered() const {
  return __atomic_load_n(&mapping_->data_head, __ATOMIC_ACQUIRE) != 0;
}

}  // namespace gyrefs::fuse
