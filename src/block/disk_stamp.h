#pragma once

#include <vector>

#include "base/types.h"

namespace gyrefs::proto {
class DiskStamp;
class StampId;
}  // namespace gyrefs::proto

// The leader commits a stamp to the cluster record at short intervals, and each disk stores it with its fence
// table. So one current disk can prove that any number of others were rolled back
// (docs/internals/disk-stamps.md).
namespace gyrefs::block {

// Identifies one stamp. All fields are 0 for a disk without one.
struct StampId {
  uint64_t history_id = 0;
  uint64_t term_id = 0;
  Epoch epoch = 0;
};

struct DiskStamp {
  // One term of a leader. Its random id distinguishes it from a term that a rollback has undone.
  struct Term {
    Epoch first_epoch = 0;
    uint64_t id = 0;

    bool operator==(const Term&) const = default;
  };

  // Random, and chosen with the first stamp of a cluster. 0 if there is no stamp.
  uint64_t history_id = 0;
  // Of the view that has committed the stamp.
  Epoch epoch = 0;
  // The recent terms, the oldest first. The last one has issued the stamp.
  std::vector<Term> terms;
  // Indexed by DiskId: the epoch of the last stamp that the disk has reported as durable.
  std::vector<Epoch> acknowledged_epochs;
  // The active disks that were in service, in ascending order, and the number of their failure groups.
  std::vector<DiskId> up_disks;
  uint32_t up_group_count = 0;

  bool is_empty() const { return history_id == 0; }
  StampId get_id() const { return {history_id, terms.empty() ? 0 : terms.back().id, epoch}; }
  Epoch get_acknowledged_epoch(DiskId disk) const {
    return disk < acknowledged_epochs.size() ? acknowledged_epochs[disk] : 0;
  }
  // True if `id` is empty, or is that of this stamp or of a predecessor. A stamp of this history that is
  // older than all listed terms counts as a predecessor.
  bool descends_from(const StampId& id) const;
  bool operator==(const DiskStamp&) const = default;
};

proto::StampId encode_stamp_id(const StampId& id);
StampId decode_stamp_id(const proto::StampId& message);
proto::DiskStamp encode_stamp(const DiskStamp& stamp);
DiskStamp decode_stamp(const proto::DiskStamp& message);

}  // namespace gyrefs::block
