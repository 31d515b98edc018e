#pragma once

#include "base/result.h"
#include "block/disk_table_codec.h"
#include "cluster/cluster_view.h"
#include "proto/cluster.pb.h"

namespace gyrefs::cluster {

// Upper bound of the length of a member's name and of its host, in bytes.
constexpr size_t kMaxMemberNameLength = 96;

proto::ClusterMember encode_member(Incarnation incarnation, const Member& member);
// Fails with EINVAL if a field is out of range.
Result<Member> decode_member(const proto::ClusterMember& message);

proto::ClusterDamage encode_damage_report(const DamageReport& damage);
DamageReport decode_damage_report(const proto::ClusterDamage& message);

using block::decode_disk_entry;
using block::decode_disk_table;
using block::encode_disk_entry;
using block::encode_disk_table;

proto::ClusterViewDelta encode_view_delta(const ClusterView& base, const ClusterView& view);
// Fails with EINVAL and leaves `view` unchanged if `delta` is malformed or has another base.
Status apply_view_delta(const proto::ClusterViewDelta& delta, ClusterView& view);

proto::ClusterViewDelta encode_view(const ClusterView& view);
Result<ClusterView> decode_view(const proto::ClusterViewDelta& message);

}  // namespace gyrefs::cluster
