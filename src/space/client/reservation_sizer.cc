#include "space/client/reservation_sizer.h"

#include "base/range.h"
#include "space/stripe_policy.h"

namespace gyrefs::space {
namespace {

constexpr uint64_t kMaxReservationSize = 8 * kGiB;
constexpr uint64_t kMinNarrowReservationSize = 1 * kMiB;
// The ranks of a job start together. A random minimum spreads their later requests over time.
constexpr Range kMinWideReservationSizes{24 * kMiB, 72 * kMiB};
// Half of a reservation is left when the next one starts, and it should hold two more writes.
constexpr uint64_t kMinWritesPerWideReservation = 4;
// A reservation doubles while the previous one lasted less than its target duration, and is halved otherwise.
// Half of a narrow one should outlast a leader failover. Wide ones carry most bytes, and are short so that
// their placement follows the load of the disks.
constexpr Duration kNarrowTargetDuration = 30s;
constexpr Duration kWideTargetDuration = 3s;
// With more members, wide reservations grow in proportion, so that the leader places about 100 a second.
constexpr size_t kUnscaledMemberCount = 300;

}  // namespace

uint64_t ReservationSizer::choose_size(Runtime& runtime, StripeShape shape, uint64_t required_bytes,
                                       size_t member_count) const {
  uint64_t min_size = kMinNarrowReservationSize;
  Duration target_duration = kNarrowTargetDuration;
  if (shape.data_shard_count > kNarrowDataShardCount) {
    const auto scale = [&](uint64_t value) {
      return value * std::max(member_count, kUnscaledMemberCount) / kUnscaledMemberCount;
    };
    min_size = std::max(scale(kMinWideReservationSizes.begin +
                              runtime.get_random_number() % kMinWideReservationSizes.get_length()),
                        kMinWritesPerWideReservation * required_bytes);
    target_duration = Duration(scale(kWideTargetDuration.count()));
  }
  const bool should_grow = runtime.get_time() - last_grant_time_ < target_duration;
  return std::clamp(should_grow ? 2 * last_grant_size_ : last_grant_size_ / 2, min_size, kMaxReservationSize);
}

}  // namespace gyrefs::space
