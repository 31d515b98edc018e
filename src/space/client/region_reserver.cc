#include "space/client/region_reserver.h"

#include "base/invariant.h"

namespace gyrefs::space {
namespace {

constexpr uint64_t kMinReservationSize = 1 * kMiB;
constexpr uint64_t kMaxReservationSize = 8 * kGiB;
// Required bytes are granted even beyond the node's share of the free space.
constexpr uint64_t kMaxRequiredBytes = 64 * kMiB;
// A reservation doubles while the previous one lasted less than this. The next one is requested when half of
// it is left, and that half should outlast a leader failover.
constexpr Duration kTargetReservationDuration = 30s;
constexpr Duration kPromptReplyTimeout = 1s;
constexpr Duration kRefusalRetryDelay = 250ms;

}  // namespace

RegionReserver::RegionReserver(const Environment& environment, cluster::Membership& membership,
                               SpaceClient& manager, DiskObserver& health, RegionPool& pool,
                               LayoutCache& layouts)
    : environment_(environment),
      membership_(membership),
      manager_(manager),
      health_(health),
      pool_(pool),
      layouts_(layouts),
      tasks_(environment.tasks) {
  tasks_.spawn(retire_regions_on_down_disks());
}

Task<Status> RegionReserver::ensure_space(uint64_t minimum_bytes, uint64_t expected_bytes,
                                          SpaceDemand& demand) {
  const bool waits = demand.waits_for_space;
  GYREFS_CHECK_INVARIANT(I6, !waits || co_await MayWaitForResources());
  pool_.record_use();
  const auto get_unused_bytes = [&] { return pool_.get_unused_bytes(demand.space_class); };
  while (get_unused_bytes() < minimum_bytes) {
    if (demand.check_preallocation && pool_.get_unused_bytes(SpaceClass::kPreallocated) >= minimum_bytes) {
      co_await try_preallocated_space(demand);
      continue;
    }
    const std::shared_ptr<Reservation> reservation = start_reservation(demand.space_class);
    const bool is_joined =
        reservation->space_class == demand.space_class && reservation->preallocation_size == 0;
    if (is_joined) {
      reservation->required_bytes =
          std::min(kMaxRequiredBytes, reservation->required_bytes + expected_bytes - get_unused_bytes());
    }
    const TimePoint deadline = waits ? TimePoint::max() : reservation->start_time + kPromptReplyTimeout;
    if (!co_await reservation->finished.wait_until(deadline)) {
      co_return make_error(ENOSPC, "the space manager does not answer");
    }
    if (!is_joined || !reservation->is_refused) continue;
    if (reservation->has_only_preallocated_space && co_await try_preallocated_space(demand)) continue;
    if (waits && reservation->should_retry) {
      co_await environment_.runtime.sleep_for(kRefusalRetryDelay);
      deferral_end_.reset();
      continue;
    }
    const TimePoint now = environment_.runtime.get_time();
    if (waits && !deferral_end_) deferral_end_ = now + 4 * environment_.config.lease_duration;
    if (!waits || now > *deferral_end_ ||
        co_await is_full_after_reclamation(minimum_bytes, demand.space_class)) {
      if (get_unused_bytes() < minimum_bytes) co_return make_error(ENOSPC, "no data sectors are free");
    }
  }
  co_return Status();
}

Task<Result<Extent>> RegionReserver::preallocate(uint64_t size) {
  for (bool has_reclaimed = false;;) {
    while (reservation_) co_await wait_for_reservation();
    const std::shared_ptr<Reservation> reservation = start_reservation(SpaceClass::kOrdinary);
    reservation->preallocation_size = size;
    co_await reservation->finished.wait();
    if (reservation->preallocation) co_return reservation->preallocation->detach();
    if (reservation->should_retry) {
      co_await environment_.runtime.sleep_for(kRefusalRetryDelay);
    } else if (std::exchange(has_reclaimed, true)) {
      co_return make_error(ENOSPC, fmt::format("fewer than {} bytes are free", size));
    } else {
      co_await is_full_after_reclamation(size, SpaceClass::kOrdinary);
    }
  }
}

void RegionReserver::reserve_ahead(SpaceClass space_class) {
  if (pool_.get_unused_bytes(space_class) < last_grant_size_ / 2) start_reservation(space_class);
}

Task<> RegionReserver::wait_for_reservation() {
  if (const std::shared_ptr<Reservation> reservation = reservation_) co_await reservation->finished.wait();
}

auto RegionReserver::start_reservation(SpaceClass space_class) -> std::shared_ptr<Reservation> {
  if (!reservation_) {
    reservation_ = std::make_shared<Reservation>();
    reservation_->space_class = space_class;
    reservation_->start_time = environment_.runtime.get_time();
    tasks_.spawn(run_reservation(reservation_));
  }
  return reservation_;
}

Task<bool> RegionReserver::try_preallocated_space(SpaceDemand& demand) {
  const auto check = std::exchange(demand.check_preallocation, nullptr);
  if (!check || !co_await check()) co_return false;
  demand.space_class = SpaceClass::kPreallocated;
  co_return true;
}

Task<> RegionReserver::run_reservation(std::shared_ptr<Reservation> reservation) {
  const bool should_grow = reservation->start_time - last_grant_time_ < kTargetReservationDuration;
  proto::SpaceReserveRequest request;
  request.set_last_region(last_region_);
  request.set_desired_bytes(std::clamp(should_grow ? 2 * last_grant_size_ : last_grant_size_ / 2,
                                       kMinReservationSize, kMaxReservationSize));
  request.set_uses_preallocation(reservation->space_class == SpaceClass::kPreallocated);
  request.set_preallocation_size(reservation->preallocation_size);
  Result<proto::SpaceReserveReply> reply;
  while (!reply.ok()) {
    request.set_attempt(++attempt_count_);
    request.set_required_bytes(reservation->required_bytes);
    const std::vector<DiskId> failed_disks = health_.get_failed_disks();
    const std::vector<DiskId> slow_disks = health_.get_slow_disks();
    request.mutable_failed_disks()->Assign(failed_disks.begin(), failed_disks.end());
    request.mutable_slow_disks()->Assign(slow_disks.begin(), slow_disks.end());
    reply = co_await manager_.call_once<proto::SpaceReserveReply>(request);
  }
  environment_.count_event("space_reservation_count");
  last_grant_size_ = accept_regions(*reply, *reservation);
  // The regions may use a disk that became slow during the request.
  for (const DiskId disk : health_.get_slow_disks()) {
    if (std::ranges::count(request.slow_disks(), disk) == 0) pool_.retire_regions_on(disk);
  }
  last_grant_time_ = environment_.runtime.get_time();
  if (last_grant_size_ > 0) deferral_end_.reset();
  reservation->is_refused = last_grant_size_ == 0 && request.required_bytes() > 0;
  reservation->should_retry = reply->lacks_disks() || reply->awaits_widening();
  reservation->has_only_preallocated_space = reply->has_only_preallocated_space();
  reservation->finished.set();
  reservation_.reset();
}

uint64_t RegionReserver::accept_regions(const proto::SpaceReserveReply& reply, Reservation& reservation) {
  uint64_t granted_bytes = 0;
  for (const proto::SpaceLayout& message : reply.layouts()) {
    Result<RegionLayout> layout = decode_layout(message);
    if (!layout.ok()) {
      environment_.logger.error("reservation ignored: {}", layout.status().ToString());
      continue;
    }
    last_region_ = layout->id;
    if (layout->is_preallocation()) {
      reservation.preallocation.emplace(
          pool_.add_preallocation(*std::move(layout), reservation.preallocation_size));
      continue;
    }
    granted_bytes += layout->get_size();
    layouts_.insert(*layout);
    pool_.add_region(*std::move(layout),
                     reply.has_only_preallocated_space() ? reservation.space_class : SpaceClass::kOrdinary);
  }
  for (const DiskId disk : health_.get_failed_disks()) pool_.retire_regions_on(disk);
  return granted_bytes;
}

Task<bool> RegionReserver::is_full_after_reclamation(uint64_t required_bytes, SpaceClass space_class) {
  proto::SpaceReclaimRequest request;
  request.set_uses_preallocation(space_class == SpaceClass::kPreallocated);
  request.set_required_bytes(required_bytes);
  for (const DiskId disk : health_.get_failed_disks()) request.add_failed_disks(disk);
  const auto reply = co_await manager_.call_once<proto::SpaceReclaimReply>(request);
  if (reply.ok() && reply->is_full()) deferral_end_.reset();
  co_return reply.ok() && reply->is_full();
}

Task<> RegionReserver::retire_regions_on_down_disks() {
  for (;;) {
    const std::vector<cluster::DiskState> previous = membership_.get_view().disks;
    co_await membership_.get_view_condition().wait();
    const std::vector<cluster::DiskState>& disks = membership_.get_view().disks;
    for (DiskId disk = 0; disk < disks.size(); ++disk) {
      const bool has_degraded = disk < previous.size() && disks[disk].health > previous[disk].health;
      if (has_degraded || !disks[disk].is_up()) pool_.retire_regions_on(disk);
    }
  }
}

}  // namespace gyrefs::space
