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
  bool exceeds_fair_share() const;

 private:
  struct Account : MetadataAccount {
    ReplicaSetId replica_set = 0;
    ReservationKind kind{};
    // The sum that the replicas store. One that has granted a larger surplus stores more until the next
    // write.
    uint64_t stored_bytes = 0;
    uint64_t write_count = 0;
    // The credit that the last request has added for later reservations.
    uint64_t surplus = 0;
    // The sum of the charges for which request_credit is running.
    uint64_t requested_bytes = 0;
    // The size of the last charge, which predicts the next one.
    uint64_t last_charge = 0;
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
  // Returns the minimum of `get_limit` over the known usages of the replicas of `account`, or kInfinity.
  uint64_t get_lowest_limit(const Account& account, const auto& get_limit) const;
  // Returns the sum that `account` may keep, which is kInfinity unless one of its areas is congested.
  uint64_t get_share(const Account& account) const;
  // True if `byte_count` more bytes fit into the share of `account` only after a release.
  bool awaits_release(const Account& account, uint64_t byte_count) const;
  // Returns a disk that, by its last report, would refuse `charges` only because of its congestion.
  std::optional<DiskId> find_congested_disk(MetadataUse use, const Charges& charges) const;
  Task<> wait_for_shares(const Charges& charges);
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
