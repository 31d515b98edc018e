#include "fuse/lock_holders/fork_table.h"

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

std::optional<TimePoint> ForkTable::find_fork_time(uint64_t process_id) const {
  const std::scoped_lock lock(mutex_);
  const ForkRecord* const record = find_record({process_id, TimePoint::max()});
  if (record == nullptr) return std::nullopt;
  return record->child.time;
}

std::vector<ForkRecord> ForkTable::remove_exited_processes(absl::FunctionRef<bool(uint64_t)> is_id_in_use) {
  // Each id is tested once, so that no remaining record links to a removed one.
  decltype(records_) live_records;
  for (const auto& [id, records] : records_) {
    if (is_id_in_use(id)) live_records[id] = {records.back()};
  }
  std::vector<ForkRecord> result;
  for (auto& [id, records] : live_records) {
    TaskIdentity& ancestor = records.front().ancestor;
    while (const ForkRecord* const record = find_record(ancestor)) {
      const bool is_alive = live_records.contains(ancestor.id) && record == &records_.at(ancestor.id).back();
      // The second condition excludes a cycle.
      if (is_alive || record->ancestor.time >= ancestor.time || record->ancestor.id == 0) break;
      ancestor = record->ancestor;
    }
    result.push_back(records.front());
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
