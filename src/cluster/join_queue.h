#pragma once

#include "base/result.h"
#include "cluster/cluster_view.h"
#include "runtime/environment.h"

namespace gyrefs::cluster {

// Returns the active member with `join_id`, or kNoIncarnation.
Incarnation find_joined_member(const ClusterView& view, uint64_t join_id);

// True if `member` must wait for the end of a repair. A repair changes nothing while another node is active
// or lapsed, so that node may resume.
bool is_excluded_by_repair(const ClusterView& view, const Member& member);

// The joins that wait for the next commit. While the cluster has no manager member, they are held briefly
// until every manager has asked to join, so that the token shards are spread over all of them.
class JoinQueue {
 public:
  // Keeps the cluster record below VersionedStore::kMaxValueSize.
  static constexpr size_t kMaxMemberCount = 4096;

  explicit JoinQueue(const Environment& environment) : environment_(environment) {}

  // Fails with ENOSPC if `view` and the queue have kMaxMemberCount members, and with EINVAL if `member`
  // is not active.
  Status add_join(const ClusterView& view, const Member& member);
  bool is_ready(const ClusterView& view) const;
  // If is_ready(view), moves the queued members into `view`, and drops those that a repair excludes.
  void admit_members(ClusterView& view);

 private:
  Environment environment_;
  // By join id.
  std::map<uint64_t, Member> members_;
  TimePoint first_arrival_time_;
};

}  // namespace gyrefs::cluster
