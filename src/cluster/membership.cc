#include "cluster/membership.h"

#include <fmt/format.h>

namespace gyrefs::cluster {
namespace {

constexpr Duration kNewerViewTimeout = 1s;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

void Membership::interrupt_member_calls() {
  for (MemberCall& call : member_calls_) {
    if (get_view().find_active_member(call.target) == nullptr) call.finished.notify_all();
  }
}

Task<> Membership::wait_for_member(Incarnation target) {
  const TimePoint deadline = runtime_.get_time() + kNewerViewTimeout;
  while (target >= get_view().next_incarnation) {
    if (!co_await get_view_condition().wait_until(deadline)) break;
  }
}

Task<Status> Membership::fail_member_call(Incarnation target, Status cause) {
  if (!cause.ok()) report_unreachable(target);
  co_await get_view_condition().wait_until(runtime_.get_time() + kRetryDelay);
  co_return cause.ok()
      ? make_error(ClusterError::kUnreachable, fmt::format("incarnation {} is not active", target))
      : cause;
}

}  // namespace gyrefs::cluster
