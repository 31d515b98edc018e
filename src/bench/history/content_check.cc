// Each cell is a register with unique values. A read of the write W is stale if an operation that wrote or
// read another value began after W had taken effect, and ended before that read began.

#include <spdlog/fmt/fmt.h>

#include "bench/history/file_history.h"

namespace gyrefs::bench {
namespace {

// An event that wrote or read the value `write_id`.
struct Witness {
  bool operator==(const Witness&) const = default;

  const Event* event = nullptr;
  uint64_t write_id = 0;
};

// The witness of a cell that began last, and the last one with a different value.
struct CellState {
  void add_witness(const Witness& witness) {
    const auto is_before = [&](const Witness& other) {
      return !other.event || other.event->begin_time < witness.event->begin_time;
    };
    if (is_before(latest)) {
      if (latest.write_id != witness.write_id) other = latest;
      latest = witness;
    } else if (latest.write_id != witness.write_id && is_before(other)) {
      other = witness;
    }
  }
  const Witness& get_witness_against(uint64_t write_id) const {
    return latest.write_id == write_id ? other : latest;
  }
  bool operator==(const CellState&) const = default;

  Witness latest;
  Witness other;
};

// Calls visit(range, write_id) for each value that the event wrote or read. Cells past the end are zero.
template <typename Visitor>
void visit_values(const Event& event, Visitor visit) {
  const Operation& operation = *event.operation;
  if (operation.is_mutation()) {
    return visit(event.range, operation.kind == OperationKind::kTruncate ? 0 : operation.id);
  }
  uint64_t offset = event.range.begin;
  for (const CellRun& run : operation.runs) {
    visit(Range{offset, offset + run.count}, run.write_id);
    offset += run.count;
  }
  visit(Range{offset, event.range.end}, 0);
}

class ContentChecker {
 public:
  explicit ContentChecker(const FileHistory& history) : history_(history) {}

  void add_witness(const Event& event) {
    visit_values(event, [&](Range range, uint64_t write_id) {
      if (range.is_empty()) return;
      const auto end = split_at(range.end);
      for (auto entry = split_at(range.begin); entry != end;) {
        entry->second.add_witness({&event, write_id});
        const bool is_redundant = entry != states_.begin() && std::prev(entry)->second == entry->second;
        entry = is_redundant ? states_.erase(entry) : std::next(entry);
      }
    });
  }

  void check_read(const Event& read) {
    bool is_stale = false;
    visit_values(read, [&](Range range, uint64_t write_id) {
      for (auto entry = std::prev(states_.upper_bound(range.begin));
           !is_stale && !range.is_empty() && entry != states_.end() && entry->first < range.end; ++entry) {
        const Witness& witness = entry->second.get_witness_against(write_id);
        is_stale =
            witness.event && report_if_stale(read, std::max(entry->first, range.begin), write_id, witness);
      }
    });
  }

 private:
  std::map<uint64_t, CellState>::iterator split_at(uint64_t offset) {
    const auto next = states_.upper_bound(offset);
    return states_.try_emplace(next, offset, std::prev(next)->second);
  }

  bool report_if_stale(const Event& read, uint64_t offset, uint64_t write_id, const Witness& witness) const {
    const Event* write = history_.find_write(write_id);
    // An unknown write id has been reported already.
    if (!write && write_id != 0) return false;
    const WallTime write_time =
        write ? write->end_time : history_.get_last_truncation_time(offset, read.end_time);
    if (witness.event->begin_time <= write_time) return false;

    const Event* lost_write = history_.find_write(witness.write_id);
    Promise promise = lost_write && lost_write->durable_time < read.begin_time ? Promise::kP1 : Promise::kP2;
    if (write && !write->operation->has_succeeded()) promise = Promise::kP4;
    history_.report_violation(promise, read,
                              fmt::format("cell {} has {}, which was replaced by the value {} of {}", offset,
                                          write ? write->operation->to_string() : "no data", witness.write_id,
                                          witness.event->operation->to_string()));
    return true;
  }

  const FileHistory& history_;
  // Each state extends to the next key.
  std::map<uint64_t, CellState> states_{{0, {}}};
};

void check_locked_updates(const FileHistory& history) {
  std::unordered_map<uint64_t, const Operation*> successors;
  for (const Event& event : history.get_events()) {
    if (!event.operation->predecessor_id || !event.has_taken_effect) continue;
    const auto [entry, is_new] = successors.emplace(*event.operation->predecessor_id, event.operation);
    if (!is_new) {
      history.report_violation(Promise::kP5, event,
                               "updated the same value under the lock as " + entry->second->to_string());
    }
  }
}

}  // namespace

void check_contents(const FileHistory& history) {
  ContentChecker checker(history);
  history.sweep_events(
      [&](const Event& event) {
        if (event.operation->kind == OperationKind::kRead) checker.check_read(event);
      },
      [&](const Event& event) { checker.add_witness(event); });
  check_locked_updates(history);
}

}  // namespace gyrefs::bench
