#include "memory_store.h"

#include <absl/strings/str_cat.h>

#include <set>

namespace gyrefs::storage {

WaitOperation MemoryStore::wait_for_transfer() {
  if (fixed_latency_) return simulator_.sleep_for(*fixed_latency_ / 2);
  return simulator_.sleep_for(
      simulator_.get_random_duration(1us, simulator_.get_random_bool(0.05) ? 10ms : 500us));
}

bool MemoryStore::is_deleted(block::BlockKey key) {
  return deleted_indexes_[{key.space, key.owner}].find_range(key.index).has_value();
}

void MemoryStore::apply_write(block::BlockKey key, block::VersionedValue value) {
  if (is_deleted(key)) return;
  block::VersionedValue& block = blocks_[key];
  if (block.version < value.version) block = std::move(value);
}

void MemoryStore::apply_erase(Owner owner, Range indexes) {
  deleted_indexes_[owner].insert(indexes);
  const block::BlockKey begin{owner.first, owner.second, indexes.begin};
  const block::BlockKey end{owner.first, owner.second, indexes.end};
  blocks_.erase(blocks_.lower_bound(begin), blocks_.lower_bound(end));
}

Task<block::VersionedValue> MemoryStore::read(block::BlockKey key) {
  ++counts_[key.space].read_count;
  co_await wait_for_transfer();
  for (const auto& [version, value] : writes_in_doubt_[key]) {
    if (simulator_.get_random_bool(surface_probability_)) apply_write(key, {version, value});
  }
  if (deletions_in_doubt_[{key.space, key.owner}].find_range(key.index) &&
      simulator_.get_random_bool(surface_probability_)) {
    apply_erase({key.space, key.owner}, {key.index, key.index + 1});
  }
  block::VersionedValue result;
  if (blocks_.contains(key)) result = blocks_[key];
  // Otherwise the deletion appears purged.
  if (is_deleted(key) && simulator_.get_random_bool(0.5)) result.version = {kInfinity, kInfinity};
  co_await wait_for_transfer();
  co_return result;
}

Task<> MemoryStore::write(block::BlockKey key, block::Version version, std::string value) {
  ++counts_[key.space].write_count;
  const auto report_violation = [&](const char* description) {
    violations_.push_back(absl::StrCat("write of block ", key.index, " of ", key.owner, ": ", description));
  };
  if (value.size() > kMaxValueSize) report_violation("the value is too large");
  if (is_deleted(key)) report_violation("the key is deleted");
  if (blocks_.contains(key) && blocks_[key].version >= version) report_violation("the version is not newer");
  if (!writes_in_doubt_[key].emplace(version, std::move(value)).second)
    report_violation("the version is in use");

  if (write_filter_ && !write_filter_(key)) co_await wait_forever();
  co_await wait_for_transfer();
  auto completed = writes_in_doubt_[key].extract(version);
  if (writes_in_doubt_[key].empty()) writes_in_doubt_.erase(key);
  if (completed) apply_write(key, {version, std::move(completed.mapped())});
  co_await wait_for_transfer();
}

Task<> MemoryStore::erase(block::KeySpace space, uint64_t owner, std::vector<Range> indexes) {
  ++counts_[space].erase_count;
  for (const Range& range : indexes) deletions_in_doubt_[{space, owner}].insert(range);
  co_await wait_for_transfer();
  for (const Range& range : indexes) apply_erase({space, owner}, range);
  co_await wait_for_transfer();
}

Task<std::vector<block::BlockKey>> MemoryStore::list_keys(block::KeySpace space) {
  std::set<block::BlockKey> keys;
  for (const auto& [key, block] : blocks_) keys.insert(key);
  for (const auto& [key, values] : writes_in_doubt_) {
    if (!values.empty() && !is_deleted(key)) keys.insert(key);
  }
  std::erase_if(keys, [&](block::BlockKey key) { return key.space != space; });
  co_return std::vector<block::BlockKey>(keys.begin(), keys.end());
}

std::optional<block::MetadataReservation> MemoryStore::try_reserve_space(
    block::MetadataUse, std::span<const block::SpaceDemand>) {
  if (is_congested_ && simulator_.get_random_bool(refusal_probability_)) return std::nullopt;
  return block::MetadataReservation();
}

}  // namespace gyrefs::storage
