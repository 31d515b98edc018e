#pragma once

#include <absl/container/inlined_vector.h>

#include <utility>

#include "runtime/synchronization.h"

namespace gyrefs::block {

// One incarnation's share of the metadata areas of one replica set.
struct MetadataAccount {
  // Granted by the replicas, and not part of a MetadataReservation yet.
  uint64_t credit = 0;
  // The sum over all MetadataReservations.
  uint64_t held_bytes = 0;
  // Notified when held_bytes has decreased.
  Condition released;
};

// Space in metadata areas that nothing else can take until the destruction of this object, or until the
// recovery of its incarnation. Its VersionedStore outlives it.
class MetadataReservation {
 public:
  MetadataReservation() = default;
  MetadataReservation(MetadataReservation&& other) noexcept : parts_(std::exchange(other.parts_, {})) {}
  MetadataReservation& operator=(MetadataReservation other) noexcept {
    parts_.swap(other.parts_);
    return *this;
  }
  ~MetadataReservation() {
    for (const auto& [account, byte_count] : parts_) {
      account->held_bytes -= byte_count;
      account->released.notify_all();
    }
  }

  // Moves `byte_count` bytes of the credit of `account` into this reservation.
  void take_credit(MetadataAccount& account, uint64_t byte_count) {
    account.credit -= byte_count;
    account.held_bytes += byte_count;
    add_part(account, byte_count);
  }
  // Turns the reservation back into credit. None of it has been used.
  void return_credit() {
    for (const auto& [account, byte_count] : std::exchange(parts_, {})) {
      account->credit += byte_count;
      account->held_bytes -= byte_count;
    }
  }
  void merge(MetadataReservation other) {
    for (const auto& [account, byte_count] : std::exchange(other.parts_, {})) add_part(*account, byte_count);
  }

 private:
  void add_part(MetadataAccount& account, uint64_t byte_count) {
    for (auto& part : parts_) {
      if (part.first != &account) continue;
      part.second += byte_count;
      return;
    }
    parts_.emplace_back(&account, byte_count);
  }

  absl::InlinedVector<std::pair<MetadataAccount*, uint64_t>, 3> parts_;
};

}  // namespace gyrefs::block
