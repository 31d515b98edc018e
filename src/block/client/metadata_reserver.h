#pragma once

#include "block/client/quorum_client.h"

namespace gyrefs::block {

// Obtains credit for metadata space from the replica sets, and hands it out as MetadataReservations. The sum
// for each account is a versioned block of its set, so it outlasts crashes of both sides.
class MetadataReserver {
 public:
  MetadataReserver(const Environment& environment, QuorumClient& quorum, Incarnation owner);

  // See VersionedStore.
  std::optional<MetadataReservation> try_reserve_space(MetadataUse use, std::span<const SpaceDemand> demands);
  Task<Status> request_credit(MetadataUse use, std::span<const SpaceDemand> demands);

 private:
  struct Account : MetadataAccount {
    ReplicaSetId replica_set = 0;
    ReservationKind kind{};
    // An upper bound of the sum that the replicas store.
    uint64_t stored_bytes = 0;
    uint64_t write_count = 0;
    // The credit that the last request has added for later reservations.
    uint64_t surplus = 0;
    TimePoint use_time;
    bool is_maintained = false;
    bool is_prefetching = false;
    // The last request for credit was refused, so the next one asks for no surplus.
    bool was_refused = false;
    // Held during a write.
    Mutex mutex;
  };
  struct Charge {
    Account* account;
    uint64_t byte_count;
  };
  using Charges = absl::InlinedVector<Charge, 4>;

  Charges list_charges(MetadataUse use, std::span<const SpaceDemand> demands);
  // Returns the credit to request beyond `byte_count`: it doubles while it is used up, and is at most a fair
  // share of the free space.
  uint64_t choose_surplus(const Account& account, uint64_t byte_count) const;
  // Adds `byte_count` and a surplus to the credit, or returns the usage of a replica that refuses that. The
  // caller holds the mutex.
  Task<std::optional<proto::MetadataUsage>> raise_credit(Account& account, MetadataUse use,
                                                         uint64_t byte_count, bool may_overdraw);
  // Adds `charge` to `reservation`. `total_byte_count` is the sum of the charges that belong together.
  Task<Status> obtain_charge(Charge charge, MetadataUse use, uint64_t total_byte_count, bool may_overdraw,
                             MetadataReservation& reservation);
  Task<> prefetch_credit(Account& account, MetadataUse use);
  // Returns released bytes and idle credit to the replicas, until they store 0.
  Task<> maintain_account(Account& account);
  // The caller holds the mutex.
  Task<> lower_stored_bytes(Account& account);
  std::shared_ptr<QuorumClient::Request> make_request(Account& account, uint64_t byte_count) const;

  Environment environment_;
  QuorumClient& quorum_;
  Incarnation owner_;
  std::map<std::pair<ReplicaSetId, ReservationKind>, Account> accounts_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::block
