#pragma once

#include <deque>

#include "fs/client/buffered_writes.h"
#include "proto/fs_format.pb.h"
#include "proto/size.pb.h"
#include "storage/recovery_log.h"

namespace gyrefs::fs {

// Adds the writes of `other` to `summary`.
void merge_dirty_state(proto::DirtyState& summary, const proto::DirtyState& other);

// The writes to one inode that are in this node's log or in its WriteBuffer, and that the metanode has not
// acknowledged. The sequence number of a logged one is its log position.
class DirtyWrites {
 public:
  struct Write {
    proto::WriteRecord record;
    // Of this write and those before it.
    proto::DirtyState summary;
  };

  void push_back(proto::WriteRecord record);
  void pop_front(size_t count);
  bool is_empty() const { return writes_.empty() && !buffered.is_in_doubt(); }
  // Returns the position of the last logged write, or 0.
  storage::LogPosition get_last_position() const {
    return writes_.empty() ? 0 : writes_.back().record.sequence();
  }
  // The summaries omit the times of the writes up to `last_sequence`, which an explicit time has replaced.
  void omit_times(storage::LogPosition last_sequence);
  // Returns true if a write changes a byte of `range`.
  bool overlaps(Range range) const;
  const std::deque<Write>& get_writes() const { return writes_; }
  // Writes after `durable_position` must not be visible yet (I4), so only their times are included.
  proto::DirtyState summarize(storage::LogPosition durable_position) const;

  BufferedWrites buffered;

 private:
  void update_summary(size_t index);

  std::deque<Write> writes_;
  storage::LogPosition obsolete_time_sequence_ = 0;
};

}  // namespace gyrefs::fs
