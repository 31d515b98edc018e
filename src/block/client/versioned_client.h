#pragma once

#include "block/versioned_store.h"
#include "rpc/rpc_client.h"

namespace gyrefs::block {

class MetadataReserver;
class QuorumClient;

struct InodeUsage {
  // The objects that have been checkpointed.
  uint64_t used_count = 0;
  // The empty files that still fit.
  uint64_t free_count = 0;
};

// The VersionedStore on the block servers.
class VersionedClient final : public VersionedStore {
 public:
  VersionedClient(const Environment& environment, rpc::RpcClient& rpc);
  ~VersionedClient() override;

  Task<VersionedValue> read(BlockKey key) override;
  Task<> write(BlockKey key, Version version, std::string value) override;
  Task<> erase(KeySpace space, uint64_t owner, std::vector<Range> indexes) override;
  Task<std::vector<BlockKey>> list_keys(KeySpace space) override;
  std::optional<MetadataReservation> try_reserve_space(MetadataUse use,
                                                       std::span<const SpaceDemand> demands) override;
  Task<Status> request_credit(MetadataUse use, std::span<const SpaceDemand> demands) override;
  Task<> erase_reservations(ReservationKind kind, std::vector<Range> incarnations) override;
  bool is_congested() const override;
  bool should_release_reservations() const override;
  bool has_deferred_entries() const override;
  uint64_t get_step_size() const override;
  PageSpace get_page_space() const override;
  uint32_t get_set_count() const override;
  bool accepts_pages(KeySpace space, uint64_t owner) const override;

  // True while calls that add metadata fail with ENOSPC.
  bool is_nearly_full() const;
  // Asks every replica set, and leaves out one that does not answer promptly.
  Task<InodeUsage> fetch_inode_usage();

  // Returns the unreachable block servers that have kept an operation waiting for at least `duration`.
  std::vector<DiskId> get_blocking_disks(Duration duration) const;

  // Paxos phase 1: a majority durably promises to refuse versions of `key` below `ballot`, and the result is
  // its newest value. Fails with kSuperseded if a replica has a higher promise, which is stored in
  // `highest_ballot`; an accepted version counts as a promise. Only reserve and write_reserved obey
  // promises, so `read` of a reserved key may return a value that was proposed but not chosen.
  Task<Result<VersionedValue>> reserve(BlockKey key, Version ballot, Version& highest_ballot);
  // Paxos phase 2: like write, but fails with kSuperseded, in doubt, if a replica has promised or accepted a
  // higher version.
  Task<Status> write_reserved(BlockKey key, Version version, std::string value);

 private:
  Environment environment_;
  // Cached for the DiskTable of that epoch.
  mutable uint64_t step_size_ = 0;
  mutable Epoch step_size_epoch_ = kInfinity;
  std::unique_ptr<QuorumClient> quorum_;
  std::unique_ptr<MetadataReserver> reserver_;
};

}  // namespace gyrefs::block
