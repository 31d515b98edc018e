#pragma once

#include "block/server/metadata_store.h"
#include "block/server/monitored_disk.h"
#include "block/server/superblock.h"

namespace gyrefs::block {

// Verifies and rewrites the parts of a disk that need no peer for their repair: the superblocks, the anchors
// and the batches of the disk log. Otherwise only the next start would find their damage, on all disks at
// once. After a disk failure, no call has an effect.
class StructureScrubber {
 public:
  StructureScrubber(const Environment& environment, MonitoredDisk& disk, MetadataStore& store,
                    DiskIdentity identity)
      : environment_(environment), disk_(disk), store_(store), identity_(std::move(identity)) {}

  // Returns the number of superblocks and anchors that were invalid.
  Task<uint32_t> scrub_headers();
  // Verifies the batches at `positions` until `deadline`, and advances positions.begin, which is 0 or the
  // position of a batch. Returns true if one was invalid; the log compactor then rewrites the log up to its
  // end.
  Task<bool> scrub_batches(Range& positions, TimePoint deadline);
  // Rewrites the sectors before the data area that are known to be unreadable, unless the log still uses
  // them.
  Task<> rewrite_unreadable_sectors();
  // Removes the sectors of the data area from those that are known to be unreadable, since they may be free.
  void forget_unreadable_data_sectors() {
    disk_.forget_unreadable_sectors({identity_.layout.data_offset, kInfinity});
  }

 private:
  Environment environment_;
  MonitoredDisk& disk_;
  MetadataStore& store_;
  const DiskIdentity identity_;
  // A torn write must leave the other superblock intact.
  Mutex header_mutex_;
};

}  // namespace gyrefs::block
