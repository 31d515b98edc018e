#include "bench/history/file_history.h"

#include <spdlog/fmt/fmt.h>

namespace gyrefs::bench {
namespace {

using enum OperationKind;

// Returns the time after which the operation can no longer take effect.
WallTime get_effect_deadline(const Operation& operation) {
  // A call whose caller was killed may still be running in its node.
  if (!operation.end_time) return kNever;
  if (operation.has_succeeded() || operation.error_number == EIO) return *operation.end_time;
  // Otherwise the mount may have been aborted. Later accesses to the range of a write wait for its recovery,
  // but a request to a metanode can be accepted until its lease ends.
  return *operation.end_time + (operation.kind == kWrite ? 0 : kMaxStall.count());
}

Range get_effect_range(const Operation& operation) {
  if (operation.kind == kTruncate) return {operation.offset, kInfinity};
  return operation.kind == kAppend ? Range() : operation.get_range();
}

}  // namespace

FileHistory::FileHistory(const std::vector<const Operation*>& operations, const CheckOptions& options,
                         std::vector<Violation>& violations)
    : violations_(violations) {
  const WallTime margin = options.clock_skew_us * 1000 / 2;
  // The pointers into events_ stay valid.
  events_.reserve(operations.size());
  std::unordered_map<uint64_t, std::vector<Event*>> unsynced_events;
  for (const Operation* operation : operations) {
    const bool has_succeeded = operation->has_succeeded();
    if (operation->kind == kSync && has_succeeded) {
      for (Event* event : std::exchange(unsynced_events[operation->get_client_id()], {})) {
        event->durable_time = *operation->end_time + margin;
      }
    }
    const bool is_observation = has_succeeded && (operation->kind == kRead || operation->kind == kStat);
    if (!is_observation && !operation->is_mutation()) continue;
    const WallTime deadline = get_effect_deadline(*operation);
    events_.push_back({operation, get_effect_range(*operation), operation->begin_time - margin,
                       deadline == kNever ? kNever : deadline + margin, has_succeeded});
    if (is_observation) continue;
    Event* event = &events_.back();
    if (has_succeeded) unsynced_events[operation->get_client_id()].push_back(event);
    has_appends_ |= operation->kind == kAppend;
    if (operation->kind == kTruncate) {
      const WallTime previous_end_time = truncations_.empty() ? 0 : truncations_.back().second;
      truncations_.emplace_back(event, std::max(previous_end_time, event->end_time));
    } else {
      writes_[operation->id] = event;
    }
  }
  for (const Event& event : events_) {
    if (event.operation->size % kCellSize != 0) {
      report_violation(Promise::kP3, event, fmt::format("size {} splits a write", event.operation->size));
    }
    if (event.operation->kind == kRead) match_read(event);
  }
}

void FileHistory::match_read(const Event& read) {
  uint64_t end_offset = read.range.begin;
  for (const CellRun& run : read.operation->runs) {
    const uint64_t offset = std::exchange(end_offset, end_offset + run.count);
    const auto report = [&](const std::string& cause) {
      report_violation(Promise::kP3, read, fmt::format("cell {} {}", offset, cause));
    };
    if (run.write_id == 0 && run.first_index == 0) {
      if (has_appends_) return report("is a hole in a log");
      continue;
    }
    const auto entry = writes_.find(run.write_id);
    if (entry == writes_.end()) return report(fmt::format("has the unknown write id {}", run.write_id));
    Event& write = *entry->second;
    if (write.range.is_empty() && offset >= run.first_index) {
      write.range = {offset - run.first_index, offset - run.first_index + write.operation->count};
    }
    if (offset != write.range.begin + run.first_index || end_offset > write.range.end) {
      return report(fmt::format("has cell {} of {}", run.first_index, write.operation->to_string()));
    }
    if (write.begin_time > read.end_time) return report("has the later " + write.operation->to_string());
    write.has_taken_effect = true;
    write.end_time = std::min(write.end_time, read.end_time);
  }
}

const Event* FileHistory::find_write(uint64_t id) const {
  const auto entry = writes_.find(id);
  return entry == writes_.end() ? nullptr : entry->second;
}

WallTime FileHistory::get_last_truncation_time(uint64_t size, WallTime time) const {
  const auto end = std::ranges::upper_bound(truncations_, time, {},
                                            [](const auto& entry) { return entry.first->begin_time; });
  WallTime result = std::numeric_limits<WallTime>::min();
  for (auto entry = std::reverse_iterator(end); entry != truncations_.rend() && entry->second > result;
       ++entry) {
    if (entry->first->range.begin <= size) result = std::max(result, entry->first->end_time);
  }
  return result;
}

void FileHistory::sweep_events(const std::function<void(const Event&)>& on_begin,
                               const std::function<void(const Event&)>& on_end) const {
  std::multimap<WallTime, const Event*> pending;
  for (const Event& event : events_) {
    while (!pending.empty() && pending.begin()->first < event.begin_time) {
      on_end(*pending.extract(pending.begin()).mapped());
    }
    on_begin(event);
    if (event.has_taken_effect) pending.emplace(event.end_time, &event);
  }
}

void FileHistory::report_violation(Promise promise, const Event& event, const std::string& cause) const {
  violations_.push_back({promise, event.operation, cause});
}

}  // namespace gyrefs::bench
