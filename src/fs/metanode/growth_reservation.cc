#include "fs/metanode/growth_reservation.h"

namespace gyrefs::fs {

Status GrowthReservation::check_growth(const ObjectGrowth& growth) {
  uint64_t byte_count = 0;
  for (const auto& [id, added_bytes] : growth) byte_count += added_bytes;
  if (byte_count <= reserved_bytes_) return {};
  refused_growth_ = growth;
  return make_error(ENOSPC, "the change exceeds its metadata reservation");
}

Task<Status> GrowthReservation::extend_reservation() {
  // The encoded times of the next attempt can be longer.
  constexpr uint64_t kSpareBytesPerObject = 32;
  ObjectGrowth growth = std::exchange(refused_growth_, {});
  for (auto& [id, added_bytes] : growth) added_bytes += kSpareBytesPerObject;
  return reserve_growth(std::move(growth));
}

Task<Status> GrowthReservation::reserve_growth(ObjectGrowth growth) {
  reservation_ = {};
  reserved_bytes_ = 0;
  CO_ASSIGN_OR_RETURN(reservation_, co_await admission_.reserve_for_objects(growth));
  for (const auto& [id, added_bytes] : growth) reserved_bytes_ += added_bytes;
  co_return Status();
}

}  // namespace gyrefs::fs
