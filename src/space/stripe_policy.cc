#include "space/stripe_policy.h"

#include "block/client/block_client.h"
#include "space/region_layout.h"

namespace gyrefs::space {
namespace {

// Indexed by StripeClass.
constexpr std::array<uint32_t, kStripeClasses.size()> kClassDataShardCounts{16, 8, kNarrowDataShardCount};
// From this fault_tolerance on, wide stripes need no additional parity (docs/durability.md).
constexpr uint32_t kSufficientParityCount = 3;
// Capacities that differ by less than this fraction count as equal, because row counts are rounded.
constexpr uint64_t kCapacityToleranceDivisor = 256;

}  // namespace

StripeShape StripePolicy::get_full_shape(StripeClass stripe_class) const {
  if (std::exchange(shapes_epoch_, disks_.epoch) != disks_.epoch) shapes_ = compute_shapes();
  return shapes_[get_class_index(stripe_class)];
}

StripeShape StripePolicy::fit_shape(StripeClass stripe_class, const GroupSpace& space) const {
  const StripeShape shape = get_full_shape(stripe_class);
  const auto width = static_cast<uint32_t>(space.get_max_width(shape));
  if (width >= shape.get_width()) return shape;
  if (width < kNarrowDataShardCount + shape.parity_shard_count) return get_base_shape(space);
  return {width - shape.parity_shard_count, shape.parity_shard_count};
}

uint64_t StripePolicy::count_data_sectors(StripeClass stripe_class, GroupSpace space) const {
  for (uint64_t sector_count = 0;;) {
    const StripeShape shape = fit_shape(stripe_class, space);
    if (shape.data_shard_count == 0) return sector_count;
    sector_count += space.count_data_sectors(shape);
    space.subtract_rows(shape);
  }
}

StripeClass StripePolicy::select_class_for_write(uint64_t size) const {
  // With k data shards, a write must fill k rows. Its padding is then below 1/k, and its shards grow with
  // their number.
  for (const uint32_t count : kClassDataShardCounts) {
    if (size >= kSectorPayloadSize * count * count) return find_class(count);
  }
  return find_class(1);
}

StripeClass StripePolicy::find_class(uint32_t data_shard_count) const {
  size_t index = kStripeClasses.size() - 1;
  while (index > 0 && (kClassDataShardCounts[index] < data_shard_count ||
                       get_full_shape(kStripeClasses[index]) == get_full_shape(kStripeClasses[index - 1]))) {
    --index;
  }
  return kStripeClasses[index];
}

auto StripePolicy::compute_shapes() const -> Shapes {
  const GroupSpace space(list_failure_groups(disks_), config_.fault_tolerance, [&](DiskId disk) {
    const DiskEntry& entry = disks_.entries[disk];
    return entry.phase == DiskPhase::kActive && disk != excluded_disk_
               ? block::get_data_sector_count(entry.size)
               : 0;
  });
  Shapes shapes;
  std::ranges::transform(kClassDataShardCounts, shapes.begin(), [&](uint32_t count) {
    return find_best_shape(space, std::min(count, config_.max_data_shards));
  });
  // The additional parity must cost no capacity.
  const StripeShape base_shape = get_base_shape(space);
  const uint64_t base_capacity = space.count_data_sectors(base_shape);
  if (shapes.front().data_shard_count <= kNarrowDataShardCount ||
      space.count_data_sectors(shapes.front()) < base_capacity - base_capacity / kCapacityToleranceDivisor) {
    shapes.fill(base_shape);
  }
  return shapes;
}

StripeShape StripePolicy::get_base_shape(const GroupSpace& space) const {
  StripeShape shape{.parity_shard_count = config_.fault_tolerance};
  shape.data_shard_count =
      std::min<uint64_t>({Range{shape.parity_shard_count, space.get_max_width(shape)}.get_length(),
                          kNarrowDataShardCount, config_.max_data_shards});
  return shape;
}

StripeShape StripePolicy::find_best_shape(const GroupSpace& space, uint32_t max_data_shard_count) const {
  const uint32_t tolerance = config_.fault_tolerance;
  const StripeShape base_shape = get_base_shape(space);
  const size_t spare_group_count = std::min<size_t>(
      tolerance, Range{base_shape.get_width(), space.get_max_width(base_shape)}.get_length());
  StripeShape best_shape;
  uint64_t best_capacity = 0;
  // The second count permits two shards in a failure group. With a tolerance of 0, both are 0.
  const bool adds_parity = tolerance > 0 && tolerance < kSufficientParityCount;
  for (const uint32_t parity_count : {tolerance + (adds_parity ? 1 : 0), kMaxShardsPerGroup * tolerance}) {
    const size_t max_width = space.get_max_width_after_loss({1, parity_count}, spare_group_count, tolerance);
    for (StripeShape shape{1, parity_count};
         shape.data_shard_count <= max_data_shard_count && shape.get_width() <= max_width;
         ++shape.data_shard_count) {
      const uint64_t capacity = space.count_data_sectors(shape);
      if (capacity < best_capacity - best_capacity / kCapacityToleranceDivisor) continue;
      best_shape = shape;
      best_capacity = std::max(best_capacity, capacity);
    }
  }
  return best_shape;
}

}  // namespace gyrefs::space
