#include "space/server/trim_queue.h"

namespace gyrefs::space {

void TrimQueue::add_trim(const PendingTrim& trim) {
  object_.set_entry(make_trim_key(trim), "");
  record_addition(trim.disk);
}

void TrimQueue::remove_trim(const PendingTrim& trim) {
  object_.erase_entry(make_trim_key(trim));
  suspended_trims_.erase(trim);
}

void TrimQueue::add_suspended_trim(const PendingTrim& trim) {
  object_.set_entry(make_trim_key(trim), "");
  suspended_trims_.insert(trim);
}

void TrimQueue::resume_trim(const PendingTrim& trim) {
  if (suspended_trims_.erase(trim) > 0) record_addition(trim.disk);
}

Task<Result<std::vector<PendingTrim>>> TrimQueue::list_trims(DiskId disk, std::optional<PendingTrim> after,
                                                             size_t max_count) {
  std::vector<PendingTrim> trims;
  const std::string prefix = make_table_key(TablePrefix::kPendingTrim, {disk});
  for (std::string begin = after ? make_trim_key(*after) + '\0' : prefix; trims.size() < max_count;) {
    const size_t step_count = max_count - trims.size();
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await object_.scan(begin, make_table_end_key(prefix), step_count));
    for (const storage::ObjectEntry& entry : entries) {
      const Result<PendingTrim> parsed = parse_trim_key(entry.key);
      if (!parsed.ok()) co_return object_.record_damage(parsed.status());
      const PendingTrim& trim = *parsed;
      // A move that finishes during the scan removes the trims of its target, whose shards are then in use.
      const bool is_removed = GYREFS_GUARD(trim_removal) && object_.has_buffered_erasure(entry.key);
      if (!suspended_trims_.contains(trim) && !is_removed) trims.push_back(trim);
    }
    if (entries.size() < step_count) break;
    begin = entries.back().key + '\0';
  }
  co_return trims;
}

void TrimQueue::record_addition(DiskId disk) {
  ++addition_counts_[disk];
  trim_added_.notify_all();
}

}  // namespace gyrefs::space
