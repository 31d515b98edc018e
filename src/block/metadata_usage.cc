#include "block/metadata_usage.h"

namespace gyrefs::block {
namespace {

// A call keeps its reservation until the metanode has applied it, and by then its bytes are also in the write
// log. The metanode's reservation then fits into the space between kGrowthLevel and kTransactionLevel.
constexpr int64_t kCallWeight = 2;
// With more, the credit of a few busy nodes would keep an area congested.
constexpr int64_t kMaxUnevenSurplus = 128 * kKiB;
// No surplus takes these units below kTransactionLevel.
constexpr int64_t kRequiredTransactionUnitCount = kTransactionLevel - kGrowthLevel;

int64_t get_weight(MetadataUse use) { return is_for_transaction(use) ? 1 : kCallWeight; }

uint64_t get_reservation_limit(const proto::MetadataUsage& usage, MetadataUse use) {
  if (is_for_transaction(use)) return get_level_bytes(usage, kTransactionLevel);
  if (use == MetadataUse::kCompaction) return get_level_bytes(usage, kCompactionLevel);
  return get_level_bytes(usage, use == MetadataUse::kGrowth ? kGrowthLevel : kDeallocationLevel);
}

// Returns the sum of the reservations for kGrowth that fits while all recovery logs are empty.
int64_t get_call_budget(const proto::MetadataUsage& usage) {
  const Range unused{usage.live_bytes() - usage.log_bytes(), get_level_bytes(usage, kGrowthLevel)};
  return static_cast<int64_t>(unused.get_length()) / kCallWeight;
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

uint64_t get_max_surplus(const proto::MetadataUsage& usage, MetadataUse use, int64_t added_bytes,
                         uint64_t sum) {
  const int64_t free_bytes = get_reservable_bytes(usage, MetadataUse::kGrowth) - added_bytes;
  // Among many accounts, the even part of the free space would not last until a flush.
  const auto unused_share = static_cast<int64_t>(Range{sum, get_fair_share(usage)}.get_length());
  const int64_t minimum_surplus =
      std::min({unused_share, kMaxUnevenSurplus, (free_bytes - get_call_budget(usage) / 8) / 2});
  const int64_t call_surplus = std::max(free_bytes / (2 * usage.reservation_count() + 4), minimum_surplus);
  if (!is_for_transaction(use) || usage.is_nearly_full()) return std::max<int64_t>(call_surplus, 0);
  // A metanode waits for credit under the lock of its inode, so the congestion of calls must not deny it any.
  const auto unit_size = static_cast<int64_t>(get_level_bytes(usage, 1));
  const int64_t transaction_surplus =
      (get_reservable_bytes(usage, use) - added_bytes - kRequiredTransactionUnitCount * unit_size) /
      (2 * usage.transaction_owner_count() + 2);
  return std::max<int64_t>({call_surplus, std::min(transaction_surplus, unit_size), 0});
}

uint64_t get_fair_share(const proto::MetadataUsage& usage) {
  return get_call_budget(usage) / (usage.reservation_count() + 4);
}

bool is_out_of_space(const proto::MetadataUsage& usage, MetadataUse use, uint64_t byte_count) {
  if (is_for_transaction(use)) return false;
  const uint64_t permanent_bytes = get_permanent_bytes(usage);
  if (use == MetadataUse::kGrowth && usage.is_nearly_full()) return true;
  // The headers of the rings, which are never trimmed, take less than one unit.
  return (use != MetadataUse::kCompaction && permanent_bytes >= get_level_bytes(usage, kFullLevel)) ||
         permanent_bytes + kCallWeight * byte_count + get_level_bytes(usage, 1) >
             get_reservation_limit(usage, use);
}

bool is_overfull(const proto::MetadataUsage& usage) {
  return get_permanent_bytes(usage) >= get_level_bytes(usage, kTransactionLevel) ||
         usage.live_bytes() >= get_level_bytes(usage, kWriteLevel);
}

bool permits_overdraft(const proto::MetadataUsage& usage, MetadataUse use) {
  if (use != MetadataUse::kFlush) return use == MetadataUse::kReclamation || !is_overfull(usage);
  return get_permanent_bytes(usage) < get_level_bytes(usage, kTransactionLevel) ||
         usage.live_bytes() < get_level_bytes(usage, kWriteLevel);
}

bool is_congested(const proto::MetadataUsage& usage) {
  return 2 * get_reservable_bytes(usage, MetadataUse::kGrowth) < get_call_budget(usage);
}

bool accepts_pages(const proto::MetadataUsage& usage) {
  // The share that calls keep for the metanode's reservation is available.
  const uint64_t committed_bytes = usage.live_bytes() - usage.log_bytes() +
                                   usage.transaction_reserved_bytes() +
                                   (kCallWeight - 1) * usage.call_reserved_bytes();
  return !usage.is_nearly_full() && committed_bytes <= get_level_bytes(usage, kGrowthLevel);
}

}  // namespace gyrefs::block
