#include "cluster/damage_reporting.h"

#include "cluster/view_codec.h"
#include "runtime/backoff.h"

namespace gyrefs::cluster {

bool is_repair_running(const ClusterView& view) {
  return std::ranges::any_of(view.members, [](const auto& entry) {
    return entry.second.name == kRepairMemberName && entry.second.state == MemberState::kActive;
  });
}

Task<> update_damage_report(Runtime& runtime, Membership& membership, DamageReport damage,
                            DamageUpdate update) {
  proto::UpdateDamageRequest request;
  *request.mutable_damage() = encode_damage_report(damage);
  request.set_replaces_report(update == DamageUpdate::kReplace);
  for (Backoff backoff(runtime, kPeerRetry);; co_await backoff.wait_for_retry()) {
    const Incarnation leader = membership.get_view().leader;
    const auto reply = co_await membership.call_member<proto::UpdateDamageReply>(leader, request);
    if (!reply.ok()) continue;
    co_await membership.wait_for_epoch(reply->epoch());
    co_return;
  }
}

}  // namespace gyrefs::cluster
