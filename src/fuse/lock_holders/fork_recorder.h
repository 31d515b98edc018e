#pragma once

#include <filesystem>
#include <fstream>

#include "fuse/caller/descriptor_copies.h"
#include "fuse/lock_holders/fork_table.h"
#include "runtime/environment.h"
#include "runtime/linux/event_loop.h"

namespace gyrefs::fuse {

// Fills a ForkTable from the kernel's process connector, and keeps its records in a local file for the next
// daemon on the mount point. Event loop only.
class ForkRecorder {
 public:
  // An empty `path` keeps no file. After a minimum duration, the recording stops at the first fork for which
  // `is_needed` returns false. `handle_gap` is called when the recording continues after missed forks. The
  // processes of `list_lockers` keep their records after their exit.
  ForkRecorder(const Environment& environment, std::filesystem::path path, std::function<bool()> is_needed,
               std::function<void()> handle_gap, std::function<std::vector<TaskIdentity>()> list_lockers);
  ForkRecorder(const ForkRecorder&) = delete;
  ForkRecorder& operator=(const ForkRecorder&) = delete;
  ~ForkRecorder();

  // Continues the recording of the previous daemon if `is_needed`, and otherwise removes its file.
  void resume_recording();
  // Does nothing during a recording. The first failure is logged, and no further attempt follows it.
  void start_recording();
  // Returns the table, with each recorded fork that precedes this call.
  std::shared_ptr<const ForkTable> update_table();
  // Returns the time since which a process without a record can descend from a lock holder, or
  // TimePoint::max() if no fork has been missed.
  TimePoint get_gap_time() const { return has_failed_ ? TimePoint::min() : gap_time_; }
  TimePoint get_start_time() const { return start_time_; }
  // Returns true during a recording that has started after `time`.
  bool has_started_after(TimePoint time) const { return is_recording_ && start_time_ > time; }
  // Adds each of `records` whose child has none yet. ForkRecord::child.time is its start time in /proc.
  void add_missed_forks(std::vector<ForkRecord> records);

 private:
  Status open_socket();
  Status set_subscription(bool is_subscribed);
  bool may_stop_recording() const;
  void stop_recording();
  Task<> monitor_socket();
  std::vector<ForkRecord> read_queued_forks();
  void receive_events();
  void store_records(const std::vector<ForkRecord>& records);
  bool is_file_current() const;
  bool is_file_missing() const;
  void compact_records();

  Environment environment_;
  const std::filesystem::path path_;
  const std::function<bool()> is_needed_;
  std::function<void()> handle_gap_;
  const std::function<std::vector<TaskIdentity>()> list_lockers_;
  std::shared_ptr<ForkTable> table_ = std::make_shared<ForkTable>();
  // An array of ForkRecord. It is created for the first fork.
  std::ofstream file_;
  FileIdentity file_identity_;
  size_t record_count_ = 0;
  // The value of record_count_ above which compact_records runs.
  size_t max_record_count_ = 0;
  TimePoint start_time_;
  TimePoint last_fork_time_;
  TimePoint gap_time_ = TimePoint::max();
  bool is_recording_ = false;
  bool has_failed_ = false;
  Descriptor socket_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fuse
