#include "fuse/lock_holders/fork_table.h"

#include <absl/container/flat_hash_set.h>

#include <set>

namespace gyrefs::fuse {

void ForkTable::add_record(const ForkRecord& record) {
  const std::scoped_lock lock(mutex_);
  records_[record.child.id].push_back(record);
}

std::optional<TaskIdentity> ForkTable::find_ancestor(TaskIdentity process, TimePoint min_fork_time) const {
  const std::scoped_lock lock(mutex_);
  const ForkRecord* const record = find_record(process);
  if (record == nullptr || record->child.time < min_fork_time || record->ancestor.id == 0)
    return std::nullopt;
  return record->ancestor;
}

std::vector<TaskIdentity> ForkTable::list_ancestors(TaskIdentity process, TimePoint min_fork_time) const {
  std::vector<TaskIdentity> ancestors;
  std::set<std::pair<uint64_t, TimePoint>> visited_tasks;
  std::optional<TaskIdentity> task = find_ancestor(process, min_fork_time);
  while (task && visited_tasks.emplace(task->id, task->time).second) {
    ancestors.push_back(*task);
    task = find_ancestor(*task, TimePoint::min());
  }
  return ancestors;
}

std::optional<TimePoint> ForkTable::find_fork_time(uint64_t process_id) const {
  const std::scoped_lock lock(mutex_);
  const ForkRecord* const record = find_record({process_id, TimePoint::max()});
  if (record == nullptr) return std::nullopt;
  return record->child.time;
}

std::vector<ForkRecord> ForkTable::remove_exited_processes(
    absl::FunctionRef<bool(uint64_t)> is_id_in_use, const std::vector<TaskIdentity>& retained_processes) {
  // Each id is tested once, so that no remaining record links to a removed one.
  absl::flat_hash_set<const ForkRecord*> retained_records;
  for (const auto& [id, records] : records_) {
    if (is_id_in_use(id)) retained_records.insert(&records.back());
  }
  for (const TaskIdentity process : retained_processes) retained_records.insert(find_record(process));
  const auto skip_removed_ancestors = [&](TaskIdentity ancestor) {
    // The times of the records from /proc do not order the forks of one tick, so they exclude no cycle.
    absl::flat_hash_set<const ForkRecord*> visited_records;
    while (const ForkRecord* const record = find_record(ancestor)) {
      if (retained_records.contains(record) || record->ancestor.id == 0 ||
          !visited_records.insert(record).second)
        break;
      ancestor = record->ancestor;
    }
    return ancestor;
  };
  decltype(records_) live_records;
  std::vector<ForkRecord> result;
  for (const auto& [id, records] : records_) {
    for (const ForkRecord& record : records) {
      if (!retained_records.contains(&record)) continue;
      result.push_back({record.child, skip_removed_ancestors(record.ancestor)});
      live_records[id].push_back(result.back());
    }
  }
  const std::scoped_lock lock(mutex_);
  records_.swap(live_records);
  return result;
}

std::vector<uint64_t> ForkTable::list_child_ids() const {
  const std::scoped_lock lock(mutex_);
  std::vector<uint64_t> ids;
  ids.reserve(records_.size());
  for (const auto& [id, records] : records_) ids.push_back(id);
  return ids;
}

std::shared_ptr<ForkTable> ForkTable::copy_table() const {
  const std::scoped_lock lock(mutex_);
  auto copy = std::make_shared<ForkTable>();
  copy->records_ = records_;
  return copy;
}

const ForkRecord* ForkTable::find_record(TaskIdentity process) const {
  const auto entry = records_.find(process.id);
  if (entry == records_.end()) return nullptr;
  const ForkRecord* last_record = nullptr;
  for (const ForkRecord& record : entry->second) {
    if (record.child.time <= process.time) last_record = &record;
  }
  return last_record;
}

}  // namespace gyrefs::fuse
