#pragma once

#include "cluster/membership.h"

namespace gyrefs::cluster {

// While a member with this name is active, the leader admits no node.
constexpr std::string_view kRepairMemberName = "fsck --repair";

bool is_repair_running(const ClusterView& view);

enum class DamageUpdate : uint8_t { kMerge, kReplace };

// Changes ClusterView::damage, and returns once the member's own view shows that.
Task<> update_damage_report(Runtime& runtime, Membership& membership, DamageReport damage,
                            DamageUpdate update = DamageUpdate::kMerge);

}  // namespace gyrefs::cluster
