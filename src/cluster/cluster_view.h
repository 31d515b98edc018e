#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/disk_health.h"
#include "base/disk_table.h"
#include "block/disk_stamp.h"
#include "cluster/damage_report.h"
#include "cluster/snapshot_list.h"

namespace gyrefs::cluster {

enum class MemberRole : uint8_t { kNode, kManager };

// The states of an incarnation, in order. After the last one it is removed from the view.
enum class MemberState : uint8_t {
  kActive,
  // Its lease has ended, or it has left, and it can never renew. Fencing is in progress.
  kExpelled,
  // Every block server and every active member refuses its requests, or has no lease.
  kFenced,
  // Its metadata log is replayed. Its metanode tokens are released.
  kMetadataReplayed,
  // Its dirty writes are replayed and its regions are released. Its other tokens and its locks are released.
  // Only the deletion of its log remains. A lapsed member keeps its locks and its open tokens.
  kRecovered,
};

// Indexed by the enumerators, for logs, metrics and commands.
constexpr std::array kMemberRoleNames{"node", "manager"};
constexpr std::array kMemberStateNames{"active", "expelled", "fenced", "metadata_replayed", "recovered"};

// The time, beyond LeaseTiming::cache_margin, that a node needs to empty its kernel's caches. The leader
// waits that much longer for a silent node.
struct InvalidationTime {
  Duration duration{};
  // Rises with each change that the node requests.
  uint64_t version = 0;

  bool operator==(const InvalidationTime&) const = default;
};

struct Member {
  std::string name;
  MemberRole role = MemberRole::kNode;
  Address address;
  MemberState state = MemberState::kActive;
  // A random number from the member, which makes a repeated join request idempotent.
  uint64_t join_id = 0;
  // The join_id of the earliest incarnation that this one continues, or tries to continue.
  uint64_t session_id = 0;
  // Config::expulsion_timeout of a node, and 0 for a manager.
  Duration expulsion_timeout{};
  // Set while it is lapsed: the ClusterView::lapse_clock at which it is expelled, unless it has a successor.
  std::optional<Duration> expulsion_time = std::nullopt;
  InvalidationTime invalidation_time{};
  // A Bloom filter of the files on which a lapsed member may have locks. See token::IntentTable.
  std::optional<uint64_t> lock_filter = std::nullopt;

  // It has ended, but its node may resume. It keeps its locks, open tokens, logs and sender states.
  bool is_lapsed() const { return expulsion_time.has_value(); }
  bool operator==(const Member&) const = default;
};

// Identifies the lease of one incarnation, also among clusters with the same name and key.
struct LeaseHolder {
  Incarnation incarnation = kNoIncarnation;
  uint64_t join_id = 0;
};

struct TokenShard {
  // An active manager, or kNoIncarnation while there is none. Changes only when the previous server is
  // expelled.
  Incarnation server = kNoIncarnation;
  // The epoch of the assignment.
  Epoch epoch = 0;

  bool operator==(const TokenShard&) const = default;
};

// The leader's DiskMonitor determines it.
struct DiskState {
  DiskHealth health = DiskHealth::kDown;
  // BlockServer::get_boot_id at the last renewal.
  uint64_t boot_id = 0;
  // It has been out of service for two lease periods, so its free space no longer counts.
  bool is_long_outage = false;
  // Its shards should move to other disks, because it has been out of service for long or keeps failing.
  bool needs_rebuild = false;
  // A recent BlockServer::get_write_counter. A boot with a lower one changes content_id.
  uint64_t write_counter = 0;
  // While it is unchanged, the disk has every write that it acknowledged before it reached write_counter.
  uint64_t content_id = 0;
  // Its block server has stopped cleanly within kPlannedOutageDuration, and has not started again.
  bool is_outage_planned = false;

  // The block server holds a lease, and its disk is in service.
  bool is_up() const { return health <= DiskHealth::kSlow; }
  // True if the disk still has a shard that was complete under `id`, which is a boot id or a content id.
  bool is_verified(uint64_t id) const { return id == boot_id || id == content_id; }
  bool operator==(const DiskState&) const = default;
};

// A committed state of the cluster record.
struct ClusterView {
  Epoch epoch = 0;
  // The cluster manager's own member. A successor expels its predecessor in the commit that names it.
  // kNoIncarnation while the cluster manager's process has no active member.
  Incarnation leader = kNoIncarnation;
  Incarnation next_incarnation = 1;
  std::map<Incarnation, Member> members;
  // The count is fixed.
  std::vector<TokenShard> token_shards;
  DiskTable disk_table;
  // One for each entry of disk_table.
  std::vector<DiskState> disks;
  DamageReport damage;
  block::DiskStamp stamp{};
  // A quota limit has been set at some time, so writes and creations need credit.
  bool has_quotas = false;
  // The time that has counted against lapsed members. It stands still without a leader.
  Duration lapse_clock{};
  SnapshotList snapshots{};

  // An incarnation that joined after this view counts as kActive, and a removed one as kRecovered.
  MemberState get_state(Incarnation incarnation) const {
    const auto member = members.find(incarnation);
    if (member != members.end()) return member->second.state;
    return incarnation < next_incarnation ? MemberState::kRecovered : MemberState::kActive;
  }

  // Returns nullptr unless this view lists `incarnation` as kActive.
  const Member* find_active_member(Incarnation incarnation) const {
    const auto member = members.find(incarnation);
    return member != members.end() && member->second.state == MemberState::kActive ? &member->second
                                                                                   : nullptr;
  }

  bool is_lapsed(Incarnation incarnation) const {
    const auto member = members.find(incarnation);
    return member != members.end() && member->second.is_lapsed();
  }

  // Returns the active and the lapsed members with `session_id`, in ascending order.
  std::vector<Incarnation> list_session_members(uint64_t session_id) const {
    std::vector<Incarnation> incarnations;
    for (const auto& [incarnation, member] : members) {
      if (session_id != 0 && member.session_id == session_id &&
          (member.state == MemberState::kActive || member.is_lapsed()))
        incarnations.push_back(incarnation);
    }
    return incarnations;
  }

  // Returns "?" if this view does not list `incarnation`.
  std::string get_member_name(Incarnation incarnation) const {
    const auto member = members.find(incarnation);
    return member == members.end() ? "?" : member->second.name;
  }

  std::string describe_member(Incarnation incarnation) const {
    return get_member_name(incarnation) + " (incarnation " + std::to_string(incarnation) + ")";
  }

  std::vector<DiskId> list_unavailable_disks() const {
    std::vector<DiskId> ids;
    for (DiskId disk = 0; disk < disks.size(); ++disk) {
      if (!disks[disk].is_up()) ids.push_back(disk);
    }
    return ids;
  }

  bool operator==(const ClusterView&) const = default;
};

}  // namespace gyrefs::cluster
