#include "block/metadata_usage.h"

namespace gyrefs::block {
namespace {

// A call keeps its reservation until the metanode has applied it, and by then its bytes are also in the write
// ring and in the metanode's reservation.
constexpr int64_t kCallWeight = 3;

int64_t get_weight(MetadataUse use) { return use == MetadataUse::kTransaction ? 1 : kCallWeight; }

uint64_t get_reservation_limit(const proto::MetadataUsage& usage, MetadataUse use) {
  if (use == MetadataUse::kTransaction) return get_level_bytes(usage, kTransactionLevel);
  if (use == MetadataUse::kCompaction) return get_level_bytes(usage, kCompactionLevel);
  return get_level_bytes(usage, use == MetadataUse::kGrowth ? kGrowthLevel : kDeallocationLevel);
}

}  // namespace

uint64_t get_permanent_bytes(const proto::MetadataUsage& usage) {
  return Range{usage.log_bytes() + usage.transaction_reserved_bytes(), usage.live_bytes()}.get_length();
}

int64_t get_reservable_bytes(const proto::MetadataUsage& usage, MetadataUse use) {
  const uint64_t committed_bytes =
      usage.live_bytes() + usage.transaction_reserved_bytes() + get_weight(use) * usage.call_reserved_bytes();
  return static_cast<int64_t>(get_reservation_limit(usage, use) - committed_bytes) / get_weight(use);
}

bool is_out_of_space(const proto::MetadataUsage& usage, MetadataUse use, uint64_t byte_count) {
  if (use == MetadataUse::kTransaction) return false;
  const uint64_t permanent_bytes = get_permanent_bytes(usage);
  if (use == MetadataUse::kGrowth && usage.is_nearly_full()) return true;
  // The headers of the rings, which are never trimmed, take less than one unit.
  return (use != MetadataUse::kCompaction && permanent_bytes >= get_level_bytes(usage, kFullLevel)) ||
         permanent_bytes + kCallWeight * byte_count + get_level_bytes(usage, 1) >
             get_reservation_limit(usage, use);
}

bool is_congested(const proto::MetadataUsage& usage) {
  const Range unused{usage.live_bytes() - usage.log_bytes(), get_level_bytes(usage, kGrowthLevel)};
  return 2 * kCallWeight * get_reservable_bytes(usage, MetadataUse::kGrowth) <
         static_cast<int64_t>(unused.get_length());
}

bool accepts_pages(const proto::MetadataUsage& usage) {
  // The share that calls keep for the metanode's reservation is available.
  const uint64_t committed_bytes = usage.live_bytes() - usage.log_bytes() +
                                   usage.transaction_reserved_bytes() +
                                   (kCallWeight - 1) * usage.call_reserved_bytes();
  return !usage.is_nearly_full() && committed_bytes <= get_level_bytes(usage, kGrowthLevel);
}

}  // namespace gyrefs::block
