#pragma once

#include "space/client/layout_cache.h"
#include "space/client/region_pool.h"
#include "space/disk_observer.h"

namespace gyrefs::space {

// Keeps a node's RegionPool supplied with regions on healthy disks.
class RegionReserver {
 public:
  RegionReserver(const Environment& environment, cluster::Membership& membership, SpaceClient& manager,
                 DiskObserver& health, RegionPool& pool, LayoutCache& layouts);

  // Succeeds once the pool has `minimum_bytes`; a reservation that this needs asks for `expected_bytes`.
  // Fails with ENOSPC as ExtentStore::write does.
  Task<Status> ensure_space(uint64_t minimum_bytes, uint64_t expected_bytes, bool wait_for_space);
  // Starts a reservation if the pool is running low.
  void reserve_ahead();
  // Waits for the reservation in progress, if any.
  Task<> wait_for_reservation();

 private:
  // One request, retried until it is answered.
  struct Reservation {
    TimePoint start_time;
    uint64_t required_bytes = 0;
    // The manager had nothing for a request with required bytes.
    bool is_refused = false;
    // The refusal does not mean that the file system is full.
    bool should_retry = false;
    Event finished;
  };

  std::shared_ptr<Reservation> start_reservation();
  Task<> run_reservation(std::shared_ptr<Reservation> reservation);
  uint64_t accept_regions(const proto::SpaceReserveReply& reply);
  Task<bool> is_full_after_reclamation(uint64_t required_bytes);
  Task<> retire_regions_on_down_disks();

  Environment environment_;
  cluster::Membership& membership_;
  SpaceClient& manager_;
  DiskObserver& health_;
  RegionPool& pool_;
  LayoutCache& layouts_;
  std::shared_ptr<Reservation> reservation_;
  uint64_t attempt_count_ = 0;
  RegionId last_region_ = 0;
  uint64_t last_grant_size_ = 0;
  TimePoint last_grant_time_;
  // Free space that stays out of reach, behind a broken link for example, is awaited until this time.
  std::optional<TimePoint> deferral_end_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
