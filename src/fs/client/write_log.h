#pragma once

#include <map>
#include <set>

#include "fs/node_context.h"
#include "proto/fs_format.pb.h"
#include "storage/recovery_log.h"

namespace gyrefs::fs {

// The write ring of this node's recovery log. A record is kept until it is retired.
class WriteLog {
 public:
  explicit WriteLog(const NodeContext& context);

  // Called before a write takes any token (I6).
  Task<> wait_for_space() { return log_.wait_for_space(); }
  bool is_full() const { return log_.get_used_bytes() >= context_.config.log_size; }
  bool is_filling() const { return log_.get_used_bytes() > context_.config.log_size / 2; }
  // True when flushes should start without waiting for their timer.
  bool is_under_pressure() const { return is_filling() || context_.blocks.should_release_reservations(); }

  storage::LogPosition get_next_position() const { return log_.get_last_position() + 1; }
  storage::LogPosition get_durable_position() const { return log_.get_durable_position(); }
  Task<> wait_until_durable(storage::LogPosition position) { return log_.wait_until_durable(position); }

  // Adds `record` at get_next_position() when the Task starts. Returns once it is durable, and its extents
  // are committed.
  Task<> append(const proto::WriteRecord& record);
  // Keeps `reservation` until the record at get_next_position() is retired. The caller appends it next.
  void attach_reservation(block::MetadataReservation reservation) {
    reservations_[get_next_position()].merge(std::move(reservation));
  }
  // The metanode has acknowledged the record at `position`.
  void retire(storage::LogPosition position);
  Task<> restore_after_loss() { return log_.restore_after_loss(); }

 private:
  Task<> run_trimming();

  NodeContext context_;
  storage::RecoveryLog log_;
  // A position is in here once until it is retired, and once until its extents are committed.
  std::multiset<storage::LogPosition> retained_positions_;
  std::map<storage::LogPosition, block::MetadataReservation> reservations_;
  Condition retired_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
