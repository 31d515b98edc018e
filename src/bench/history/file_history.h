#pragma once

#include <unordered_map>

#include "bench/history/checker.h"

namespace gyrefs::bench {

constexpr WallTime kNever = std::numeric_limits<WallTime>::max();

// An operation with the interval in which it took effect, if it did. The interval includes the clock skew.
struct Event {
  const Operation* operation;
  // In cells. A truncation covers everything from the new size, and an append is empty until a read finds it.
  Range range;
  WallTime begin_time;
  WallTime end_time;
  // The call succeeded, or a read returned its data.
  bool has_taken_effect;
  // The end of the first successful fsync or close that the same client called after it.
  WallTime durable_time = kNever;
};

// The events of one file, and the violations that the checks have found in them.
class FileHistory {
 public:
  // `operations` is sorted by begin time. Matches the data of each read with the write that it names.
  FileHistory(const std::vector<const Operation*>& operations, const CheckOptions& options,
              std::vector<Violation>& violations);

  // The mutations, and the successful reads and stats, by begin time.
  const std::vector<Event>& get_events() const { return events_; }
  // Returns null unless `id` is a write, append or rename of this file.
  const Event* find_write(uint64_t id) const;
  bool has_appends() const { return has_appends_; }
  // Returns the latest time at which a truncation to at most `size` that began by `time` can take effect.
  WallTime get_last_truncation_time(uint64_t size, WallTime time) const;
  // Calls `on_begin` for each event in order, after `on_end` for each that took effect before it began.
  void sweep_events(const std::function<void(const Event&)>& on_begin,
                    const std::function<void(const Event&)>& on_end) const;

  void report_violation(Promise promise, const Event& event, const std::string& cause) const;

 private:
  void match_read(const Event& read);

  std::vector<Event> events_;
  std::unordered_map<uint64_t, Event*> writes_;
  // By begin time, each with the maximum end time of it and its predecessors.
  std::vector<std::pair<const Event*, WallTime>> truncations_;
  bool has_appends_ = false;
  std::vector<Violation>& violations_;
};

// No read returns data that was overwritten before it began, and locked updates form one chain.
void check_contents(const FileHistory& history);
// Each size is the result of a mutation, and decreases only by truncation. No append is lost or reordered.
void check_sizes(const FileHistory& history);

}  // namespace gyrefs::bench
