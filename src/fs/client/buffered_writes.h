#pragma once

#include <deque>

#include "base/range_set.h"
#include "block/metadata_reservation.h"
#include "fs/file_time.h"
#include "fs/mapping.h"
#include "proto/size.pb.h"
#include "storage/recovery_log.h"

namespace gyrefs::fs {

// Consecutive small buffered writes to one file, or one large one.
struct BufferedBatch {
  // Inline mappings with the net effect of the writes.
  MappingSet contents;
  proto::DirtyState summary;
  // Covers `contents` as inline data, unless they have extents from the start.
  block::MetadataReservation reservation;
  std::vector<Semaphore::Permit> memory_permits;
  // Takes no further write.
  bool is_closed = false;

  // Set once `stored_mappings` has the final form of `contents`.
  Event stored;
  std::vector<Mapping> stored_mappings;
  // The file offset to which the ranges of `stored_mappings` are relative.
  uint64_t stored_offset = 0;
};

// The state of WriteBuffer for one file. See docs/internals/buffered-writes.md.
struct BufferedWrites {
  // While this is true, the recovery of this node may mark bytes of the file as lost.
  bool is_in_doubt() const { return !in_doubt.is_empty(); }
  // While this is false, WriteBuffer::synchronize has no effect.
  bool has_ranges() const { return is_in_doubt() || !inspected.is_empty(); }

  // Oldest first. Only the last one can be open.
  std::deque<std::shared_ptr<BufferedBatch>> batches;

  // Where `bufferable` has been derived from the block map. The node has held the write token since.
  RangeSet inspected;
  // Holes, and the bytes that buffered writes have put into them since the last synchronization.
  RangeSet bufferable;
  // The ranges of the last intent record, until its retirement is durable.
  RangeSet in_doubt;
  // Equals `in_doubt` from when that record is durable until its retirement starts.
  RangeSet writable;
  storage::LogPosition intent_position = 0;
  // Held while a record is logged, and while `bufferable` grows. Its holder waits for no token.
  Mutex mutex;

  // The next intent ends this far beyond its write, times a constant.
  uint64_t intent_distance_factor = 1;
  // The writes since the last synchronization or pause, and the last time at which one started or ended.
  uint64_t recent_write_count = 0;
  TimePoint last_write_time = TimePoint::min();
  // A batch could not be stored. Cleared by the last close.
  bool has_lost_writes = false;
};

}  // namespace gyrefs::fs
