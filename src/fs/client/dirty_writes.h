#pragma once

#include <deque>

#include "proto/fs_format.pb.h"
#include "proto/size.pb.h"
#include "storage/recovery_log.h"

namespace gyrefs::fs {

// The writes to one inode that are in this node's log, and that the metanode has not acknowledged.
// The sequence number of each is its log position.
class DirtyWrites {
 public:
  struct Write {
    proto::WriteRecord record;
    // Of this write and those before it.
    proto::DirtyState summary;
  };

  void push_back(proto::WriteRecord record);
  void pop_front(size_t count);
  bool is_empty() const { return writes_.empty(); }
  // Returns true if a write changes a byte of `range`.
  bool overlaps(Range range) const;
  const std::deque<Write>& get_writes() const { return writes_; }
  // Writes after `durable_position` must not be visible yet (I4), so only their times are included.
  proto::DirtyState summarize(storage::LogPosition durable_position) const;

 private:
  void update_summary(size_t index);

  std::deque<Write> writes_;
};

}  // namespace gyrefs::fs
