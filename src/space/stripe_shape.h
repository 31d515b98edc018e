#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

namespace gyrefs::space {

// The size of the writes for which a region is reserved. The values are stored in region records, and a
// record without one was written for the widest stripe of its cluster.
enum class StripeClass : uint8_t { kWide, kMedium, kNarrow };

// Widest first.
constexpr std::array kStripeClasses{StripeClass::kWide, StripeClass::kMedium, StripeClass::kNarrow};

constexpr size_t get_class_index(StripeClass stripe_class) { return static_cast<size_t>(stripe_class); }

// An unknown `index` gives the narrowest class.
constexpr StripeClass decode_stripe_class(size_t index) {
  return kStripeClasses[std::min(index, kStripeClasses.size() - 1)];
}

struct StripeShape {
  // 0 if no stripe is possible.
  uint32_t data_shard_count = 0;
  uint32_t parity_shard_count = 0;

  size_t get_width() const { return data_shard_count + parity_shard_count; }
  bool operator==(const StripeShape&) const = default;
};

constexpr uint32_t kMaxShardsPerGroup = 2;

// Returns how many shards of a stripe one failure group may have, each on another disk, such that the stripe
// survives the loss of `fault_tolerance` groups.
inline size_t get_max_shards_per_group(StripeShape shape, uint32_t fault_tolerance) {
  if (fault_tolerance == 0) return 1;
  return std::clamp(shape.parity_shard_count / fault_tolerance, 1U, kMaxShardsPerGroup);
}

}  // namespace gyrefs::space
