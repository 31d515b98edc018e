#include "storage/partition_selector.h"

#include "base/guard.h"
#include "block/placement.h"

namespace gyrefs::storage {

block::SpaceDemand make_space_demand(ObjectId id, Partition partition, uint64_t byte_count) {
  const block::BlockKey key = get_block_key(id, make_page_id(partition, 0));
  return {key.space, key.owner, byte_count};
}

void PartitionSelector::add_partitions() {
  const uint32_t set_count = context_.store.get_set_count();
  if (set_count == 1) return;
  const uint64_t size_limit = tree_.estimate_leaf_count() / context_.environment.config.pages_per_partition;
  const auto limit = static_cast<Partition>(std::min<uint64_t>({size_limit, set_count, kMaxPartition}));
  last_partition_ = std::max(last_partition_, limit);
}

std::vector<Partition> PartitionSelector::list_candidates() const {
  // The order outlasts a handoff, so the owners of a directory do not each need credit in another set.
  const uint64_t run = tree_.get_next_page_number() / context_.environment.config.pages_per_partition;
  const uint64_t first_index = block::mix_bits(block::mix_bits(id_) + run) % last_partition_;
  std::vector<Partition> partitions(last_partition_ + 1, kHomePartition);
  for (Partition index = 0; index < last_partition_; ++index)
    partitions[index] = 1 + (first_index + index) % last_partition_;
  return partitions;
}

bool PartitionSelector::accepts_pages(Partition partition) const {
  const block::BlockKey key = get_block_key(id_, make_page_id(partition, 0));
  return !GYREFS_GUARD(partition_space) || context_.store.accepts_pages(key.space, key.owner);
}

std::optional<Partition> PartitionSelector::select_partition() const {
  if (tree_.has_mutable_pages()) return tree_.get_target_partition();
  for (const Partition partition : list_candidates()) {
    if (accepts_pages(partition)) return partition;
  }
  return std::nullopt;
}

Task<PartitionSelector::Step> PartitionSelector::reserve_step(size_t operation_count, uint64_t byte_count) {
  if (!is_partitioned()) co_return Step{.size = get_step_size()};
  const uint64_t path_size = tree_.get_depth() * context_.get_page_size();
  block::VersionedStore& store = context_.store;
  constexpr block::MetadataUse kUse = block::MetadataUse::kTransaction;
  // The pages of a step with a target are in one replica set, so it may be as large as that of a small
  // object.
  uint64_t size = store.is_congested() ? get_step_size() : store.get_step_size();
  for (const Partition partition : list_candidates()) {
    if (!accepts_pages(partition)) continue;
    // A step ends with the operation that exceeds its size.
    const uint64_t step_bytes =
        std::min(size, estimate_stored_size(byte_count) + operation_count * path_size) + path_size;
    const std::array demands{make_space_demand(id_, partition, step_bytes)};
    std::optional<block::MetadataReservation> reservation = store.try_reserve_space(kUse, demands);
    if (!reservation && (co_await store.request_credit(kUse, demands)).ok())
      reservation = store.try_reserve_space(kUse, demands);
    // The reply to the request has updated the usage.
    if (!reservation || !accepts_pages(partition)) {
      size = get_step_size();
      continue;
    }
    context_.environment.count_event("probe_step_in_target_partition");
    tree_.set_target_partition(partition);
    co_return Step{size, *std::move(reservation)};
  }
  context_.environment.count_event("probe_step_without_target_partition");
  tree_.set_target_partition(std::nullopt);
  co_return Step{.size = get_step_size()};
}

}  // namespace gyrefs::storage
