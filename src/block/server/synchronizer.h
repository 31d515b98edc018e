#pragma once

#include "base/timeouts.h"
#include "block/server/monitored_disk.h"
#include "block/server/replica.h"
#include "rpc/rpc_client.h"

namespace gyrefs::block {

// Copies entries from the peers of one replica: first to catch up after each boot (I2), then as anti-entropy,
// which repairs missed writes and advances the purge round. Idle while the replicas are equal.
class Synchronizer {
 public:
  static constexpr Duration kAntiEntropyInterval = 4s;

  // Fails `disk` if a majority of the replica set belongs to another cluster. `config_index` is that of this
  // block server in Config::block_servers.
  Synchronizer(const Environment& environment, rpc::RpcClient& rpc, MonitoredDisk& disk, MetadataStore& store,
               Replica& replica, size_t config_index);

 private:
  // The state of a peer before its entries were merged.
  using PeerReport = proto::CompareReplicaReply;

  Task<> run_boots();
  Task<> run_boot();
  bool is_boot_current() const { return replica_.get_run_number() == run_number_; }
  // Merges the members again and again, until the switch.
  Task<> run_learner();
  // The copy and the catch-up can both end without a comparison with the source.
  Task<> fetch_source_history();
  // Sends the peer records of a dropped replica to the members, and clears them once all have answered.
  Task<> deliver_peer_records();
  Task<> deliver_peer_record(size_t slot);

  Task<> catch_up();
  Task<> catch_up_from_peer(size_t slot);
  Task<> catch_up_from_source();
  // True for the target of a switched move that has neither merged its source, nor may go on without it.
  bool needs_source_report() const;
  // Returns the state that counts for this replica's slot: that of the source, once it is merged.
  const proto::ReplicaState& get_own_slot_state() const;
  size_t count_peer_reports() const;
  Task<Status> merge_for_catch_up(size_t slot, const PeerReport& report);
  bool has_current_report(size_t slot) const;
  bool is_catch_up_complete(bool is_timed_out) const;
  size_t count_complete_peers() const;
  // Returns the names of the block servers whose entries the current catch-up has not merged.
  std::string describe_missing_peers() const;
  bool is_beyond_fault_tolerance() const;
  // Returns true if the replicas are equal and have nothing to purge.
  Task<bool> run_anti_entropy_round();

  Task<Result<PeerReport>> send_state(size_t slot);
  Task<Result<PeerReport>> compare_with_peer(size_t slot);
  bool is_rolled_back(const PeerReport& report) const;
  Task<Status> merge_entries(size_t slot, const PeerReport& report);
  // Merges the buckets from `next_bucket` on, which it shares with concurrent calls.
  Task<Status> merge_buckets(size_t slot, const PeerReport& report, int& next_bucket);
  // Merges the parts of `range` whose digests differ from those of the peer.
  Task<Status> merge_range(size_t slot, uint64_t peer_boot_number, BucketId bucket, KeyRange range);
  // Merges the newer ones of the entries that the peer has listed.
  Task<Status> merge_listed_entries(size_t slot, uint64_t peer_boot_number,
                                    const proto::ListReplicaReply& list);
  // Waits for a bounded time if the disk log is full.
  Task<Status> merge_entry(const proto::StoreEntry& entry);
  Task<Status> try_merge_entry(const proto::StoreEntry& entry);
  // This replica's own slot stands for the source of its move.
  DiskId get_peer_disk(size_t slot) const;
  template <typename Reply, typename Request>
  Task<Result<Reply>> call_peer(size_t slot, const Request& request, Lane lane);

  Environment environment_;
  rpc::RpcClient& rpc_;
  MonitoredDisk& disk_;
  MetadataStore& store_;
  Replica& replica_;
  size_t config_index_;
  uint64_t run_number_ = 0;
  // By slot: the peers whose entries the current catch-up has merged, those that did not answer in the last
  // attempt, and those of another cluster.
  std::vector<std::optional<PeerReport>> reports_;
  std::vector<bool> is_peer_absent_;
  std::vector<bool> is_peer_foreign_;
  // The source of the move has this replica's slot in those. Its report must follow all others, which this
  // counts.
  uint64_t peer_report_count_ = 0;
  // False while the source is unreachable or hung. It may then still have its entries.
  bool has_source_answered_ = false;
  // Set by a discard in this boot: the lowest purge round of the peers that have been merged since, also in
  // part. No entry is older than that.
  std::optional<uint64_t> copied_purge_round_;
  Mutex merge_mutex_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::block
