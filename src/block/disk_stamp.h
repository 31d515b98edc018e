#pragma once

#include <vector>

#include "base/term_history.h"

namespace gyrefs::proto {
class DiskStamp;
class StampId;
}  // namespace gyrefs::proto

// The leader commits a stamp to the cluster record at short intervals, and each disk stores it with its fence
// table. So one current disk can prove that any number of others were rolled back
// (docs/internals/disk-stamps.md).
namespace gyrefs::block {

struct DiskStamp : TermHistory {
  // Indexed by DiskId: the epoch of the last stamp that the disk has reported as durable.
  std::vector<Epoch> acknowledged_epochs;
  // The active disks that were in service, in ascending order, and the number of their failure groups.
  std::vector<DiskId> up_disks;
  uint32_t up_group_count = 0;

  Epoch get_acknowledged_epoch(DiskId disk) const {
    return disk < acknowledged_epochs.size() ? acknowledged_epochs[disk] : 0;
  }
  bool operator==(const DiskStamp&) const = default;
};

proto::StampId encode_stamp_id(const StampId& id);
StampId decode_stamp_id(const proto::StampId& message);
proto::DiskStamp encode_stamp(const DiskStamp& stamp);
DiskStamp decode_stamp(const proto::DiskStamp& message);

}  // namespace gyrefs::block
