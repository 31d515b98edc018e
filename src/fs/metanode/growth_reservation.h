#pragma once

#include <map>

#include "fs/node_context.h"

namespace gyrefs::fs {

// The bytes that a change adds to each object.
using ObjectGrowth = std::map<InodeId, uint64_t>;

// The metadata space for the versions and the larger headers of one call. Their size is known only under the
// locks, where a call cannot wait (I6). So InodeOwner::apply refuses a change that needs more than is
// reserved, and the call extends the reservation and repeats the change.
class GrowthReservation {
 public:
  explicit GrowthReservation(MetadataAdmission& admission) : admission_(admission) {}

  // Fails with ENOSPC if `growth` exceeds the reservation, which then needs an extension.
  Status check_growth(const ObjectGrowth& growth);
  bool needs_extension() const { return !refused_growth_.empty(); }
  // Reserves the growth that check_growth has refused, or fails with ENOSPC. The caller holds no pin.
  Task<Status> extend_reservation();
  // Replaces the reservation by one for `growth`, or fails with ENOSPC. It releases the old one first,
  // because a call that waits for space while it holds some can wait for itself.
  Task<Status> reserve_growth(ObjectGrowth growth);
  block::MetadataReservation take_reservation() && { return std::move(reservation_); }

 private:
  MetadataAdmission& admission_;
  block::MetadataReservation reservation_;
  uint64_t reserved_bytes_ = 0;
  ObjectGrowth refused_growth_;
};

// Awaits make_task(reservation), and repeats it after each extension that the reservation needs. That is
// `existing_reservation`, unless it is null.
template <typename MakeTask>
std::invoke_result_t<MakeTask, GrowthReservation&> run_with_reservation(
    const NodeContext& context, MakeTask make_task, GrowthReservation* existing_reservation = nullptr) {
  GrowthReservation new_reservation(context.metadata_admission);
  GrowthReservation& reservation = existing_reservation != nullptr ? *existing_reservation : new_reservation;
  while (true) {
    auto result = co_await make_task(reservation);
    if (!reservation.needs_extension()) co_return result;
    CO_RETURN_IF_ERROR(co_await reservation.extend_reservation());
  }
}

}  // namespace gyrefs::fs
