#include <spdlog/fmt/fmt.h>

#include "base/range_set.h"
#include "bench/history/file_history.h"

namespace gyrefs::bench {
namespace {

using enum OperationKind;

// Returns a size, in cells, that the file had at least at some time during the event.
uint64_t get_lower_bound(const Event& event) {
  const Operation& operation = *event.operation;
  if (operation.kind == kTruncate) return event.range.begin;
  if (operation.is_mutation()) return event.range.end;
  return operation.size == 0 ? 0 : operation.offset + operation.size / kCellSize;
}

// Returns a size, in cells, that the file had at most at some time during the event.
uint64_t get_upper_bound(const Event& event) {
  const Operation& operation = *event.operation;
  if (operation.kind == kAppend && !event.range.is_empty()) return event.range.begin;
  const bool has_found_end =
      operation.kind == kStat || (operation.kind == kRead && operation.size < operation.count * kCellSize);
  return has_found_end ? operation.offset + operation.size / kCellSize : kInfinity;
}

void check_no_decrease(const FileHistory& history) {
  // The events that have ended, by lower bound. An event with a greater bound began earlier.
  std::map<uint64_t, const Event*> bounds;
  const auto check_event = [&](const Event& event) {
    const uint64_t size = get_upper_bound(event);
    const auto bound = bounds.upper_bound(size);
    if (bound == bounds.end()) return;
    const Event& earlier = *bound->second;
    if (earlier.begin_time <= history.get_last_truncation_time(size, event.end_time)) return;
    history.report_violation(earlier.durable_time < event.begin_time ? Promise::kP1 : Promise::kP3, event,
                             fmt::format("the size is at most {} cells, but was at least {} after {}", size,
                                         bound->first, earlier.operation->to_string()));
  };
  const auto add_bound = [&](const Event& event) {
    const uint64_t size = get_lower_bound(event);
    const auto greater = bounds.lower_bound(size);
    if (greater != bounds.end() && greater->second->begin_time >= event.begin_time) return;
    const auto entry = bounds.insert_or_assign(size, &event).first;
    while (entry != bounds.begin() && std::prev(entry)->second->begin_time <= event.begin_time) {
      bounds.erase(std::prev(entry));
    }
  };
  history.sweep_events(check_event, add_bound);
}

// `known_end` is the end of the cells below which every append has a known offset.
void check_stat_sizes(const FileHistory& history, uint64_t known_end) {
  std::unordered_map<uint64_t, std::vector<const Event*>> mutations_by_end;
  std::vector<const Event*> truncations;
  for (const Event& event : history.get_events()) {
    if (event.operation->is_mutation()) mutations_by_end[get_lower_bound(event)].push_back(&event);
    if (event.operation->kind == kTruncate && event.has_taken_effect) truncations.push_back(&event);
  }
  for (const Event& stat : history.get_events()) {
    const uint64_t size = stat.operation->size / kCellSize;
    if (stat.operation->kind != kStat || size == 0 || size > known_end) continue;
    const auto can_explain_size = [&](const Event* mutation) {
      auto truncation = std::ranges::upper_bound(truncations, mutation->end_time, {}, &Event::begin_time);
      for (; truncation != truncations.end() && (*truncation)->begin_time < stat.begin_time; ++truncation) {
        if ((*truncation)->end_time < stat.begin_time && (*truncation)->range.begin < size) return false;
      }
      return mutation->begin_time <= stat.end_time;
    };
    if (std::ranges::none_of(mutations_by_end[size], can_explain_size)) {
      history.report_violation(Promise::kP3, stat,
                               fmt::format("no mutation explains the size of {} cells", size));
    }
  }
}

// An append has returned, and a later size includes only cells that were read, but no read has found it.
void check_no_lost_append(const FileHistory& history, uint64_t known_end) {
  const Event* last_observation = nullptr;
  for (const Event& event : history.get_events()) {
    if (get_upper_bound(event) <= known_end) last_observation = &event;
  }
  for (const Event& event : history.get_events()) {
    if (event.operation->kind != kAppend || !event.has_taken_effect || !event.range.is_empty()) continue;
    if (!last_observation || event.end_time >= last_observation->begin_time) continue;
    history.report_violation(event.durable_time < last_observation->begin_time ? Promise::kP1 : Promise::kP2,
                             event, "is not in the file at " + last_observation->operation->to_string());
  }
}

}  // namespace

void check_sizes(const FileHistory& history) {
  check_no_decrease(history);
  if (!history.has_appends()) return check_stat_sizes(history, kInfinity);
  RangeSet known_cells;
  for (const Event& event : history.get_events()) {
    if (event.operation->kind == kAppend && !event.range.is_empty()) known_cells.insert(event.range);
  }
  const uint64_t known_end = known_cells.find_range(0).value_or(Range()).end;
  check_stat_sizes(history, known_end);
  check_no_lost_append(history, known_end);
}

}  // namespace gyrefs::bench
