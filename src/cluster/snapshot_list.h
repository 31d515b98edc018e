#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "base/types.h"

namespace gyrefs::cluster {

// The epoch of the view that has added the snapshot.
using SnapshotId = Epoch;

enum class SnapshotState : uint8_t {
  // Its data is preserved, but it cannot be browsed yet.
  kCreating,
  kReady,
  // Its data is no longer preserved, and the leader is purging it.
  kDeleting,
};

// Indexed by the enumerators, for metrics and commands.
constexpr std::array kSnapshotStateNames{"creating", "ready", "deleting"};

struct Snapshot {
  SnapshotId id = 0;
  std::string name;
  // kRootInode for the whole file system, and otherwise the directory of a project.
  InodeId directory = 0;
  SnapshotState state = SnapshotState::kCreating;
  WallTime creation_time = 0;
  // As in CreateSnapshotRequest.
  uint64_t request_id = 0;
  // When a command has last deleted another snapshot of `directory`, or 0.
  WallTime sibling_deletion_time = 0;

  bool is_preserved() const { return state != SnapshotState::kDeleting; }
  bool is_ready() const { return state == SnapshotState::kReady; }
  bool operator==(const Snapshot&) const = default;
};

// See docs/internals/snapshots.md.
struct SnapshotList {
  // The epoch in which a snapshot was last added or became kDeleting, or 0.
  Epoch epoch = 0;
  // In ascending order of the ids.
  std::vector<Snapshot> entries;
  // Snapshot::request_id of the last snapshots that commands have deleted, oldest first.
  std::vector<uint64_t> deleted_request_ids;

  // Returns null unless the list has the snapshot `id`, and it is not being deleted.
  const Snapshot* find_preserved(SnapshotId id) const {
    const auto entry = std::ranges::find(entries, id, &Snapshot::id);
    return entry != entries.end() && entry->is_preserved() ? &*entry : nullptr;
  }
  bool has_snapshot_of(InodeId directory) const {
    return std::ranges::any_of(
        entries, [&](const Snapshot& entry) { return entry.directory == directory && entry.is_preserved(); });
  }
  // Returns the time of the last creation or deletion that the ready snapshots of `directory` have seen.
  WallTime get_change_time(InodeId directory) const {
    WallTime time = 0;
    for (const Snapshot& entry : entries) {
      if (entry.directory == directory && entry.is_ready())
        time = std::max({time, entry.creation_time, entry.sibling_deletion_time});
    }
    return time;
  }
  // Returns true if the creation with `request_id` has taken effect, even if its snapshot is deleted.
  bool has_applied_creation(uint64_t request_id) const {
    const auto is_result = [&](const Snapshot& entry) {
      return entry.is_ready() && entry.request_id == request_id;
    };
    return std::ranges::any_of(entries, is_result) || std::ranges::count(deleted_request_ids, request_id) > 0;
  }
  bool operator==(const SnapshotList&) const = default;
};

}  // namespace gyrefs::cluster
