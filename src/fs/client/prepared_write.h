#pragma once

#include "block/metadata_reservation.h"
#include "fs/mapping.h"
#include "runtime/synchronization.h"

namespace gyrefs::fs {

// The payload of a write, which no record names yet. Its extents are either logged or discarded.
struct StoredPayload {
  block::MetadataReservation reservation;
  std::vector<Mapping> mappings;
};

// The state of one FileSystem::prepare_write.
struct PreparedWrite {
  Buffer data;
  // The write was queued at this time. TimePoint::max() once a write has used this preparation.
  TimePoint start_time;
  // Set once `payload` has its value, or storing it has failed.
  Event stored;
  // Empty again after a write has taken it, or after it has been discarded.
  std::optional<StoredPayload> payload;
};

}  // namespace gyrefs::fs
