#pragma once

#include <map>

#include "block/client/usage_monitor.h"
#include "block/placement.h"
#include "proto/block.pb.h"
#include "rpc/rpc_client.h"

namespace gyrefs::block {

// Sends a request to every replica of a set, and retries until a majority has answered.
class QuorumClient {
 public:
  using Request = proto::VersionedRequest;
  using Reply = proto::VersionedReply;

  QuorumClient(const Environment& environment, rpc::RpcClient& rpc);

  // Returns the replies of a majority, none from a superseded boot, or else the first refusal alone. The
  // requests in flight to the other replicas continue, but are not retried.
  Task<std::vector<Reply>> call_majority(std::shared_ptr<const Request> request);
  static bool is_refusal(const Reply& reply) { return reply.outcome() >= Reply::SUPERSEDED; }
  // Like call_majority for a write, which it sends with the set's current purge round.
  Task<std::vector<Reply>> write_to_majority(std::shared_ptr<Request> request);
  // Returns a request that reads nothing, and so only fetches the usage.
  static std::shared_ptr<Request> make_probe(ReplicaSetId replica_set);

  // By the newest table of this process. References are valid until the caller suspends.
  const std::vector<PlacementGroup>& get_groups() const {
    return placement_.get_groups(environment_.disk_directory.get_table());
  }
  ReplicaSetId get_set(KeySpace space, uint64_t owner) const {
    return get_replica_set(space, owner, get_groups().size());
  }
  size_t get_majority() const { return environment_.config.fault_tolerance + 1; }
  // Returns the unreachable replicas of the oldest operation, if it has waited for at least `duration`.
  std::vector<DiskId> get_blocking_disks(Duration duration) const;
  UsageMonitor& get_usage_monitor() { return usage_monitor_; }
  const UsageMonitor& get_usage_monitor() const { return usage_monitor_; }

 private:
  // Bounds the memory that requests to a slow or paused server retain.
  static constexpr uint64_t kMaxBytesInFlight = 8 * kMiB;

  struct Operation : ListHook {
    struct Slot {
      DiskId disk = 0;
      bool is_in_flight = false;
      bool is_unreachable = false;
      std::optional<Reply> reply;
    };

    std::shared_ptr<const Request> request;
    std::vector<Slot> slots;
    Condition changed;
    TimePoint start_time;
    // A split has given the key to another set.
    bool is_misdirected = false;
  };

  ReplicaSetId select_set(const Request& request) const;
  // Like call_majority, but returns no reply once the operation is misdirected.
  Task<std::vector<Reply>> call_set(std::shared_ptr<const Request> request);
  Task<> retry_replica(std::shared_ptr<Operation> operation, size_t slot_index);
  Task<> send_request(std::shared_ptr<Operation> operation, size_t slot_index, Semaphore::Permit permit);
  Task<Result<Reply>> call_server(DiskId disk, const Request& request, rpc::CallOptions options = {});
  void record_change_count(ReplicaSetId replica_set, const Reply& reply);
  // A hung disk cannot free space, so its NO_SPACE is ignored while a majority of the replicas is available.
  void discard_refusals_of_unavailable_disks(Operation& operation) const;
  void discard_superseded_replies(Operation& operation);
  Task<> poll_server(DiskId disk);

  Environment environment_;
  rpc::RpcClient& rpc_;
  Placement placement_;
  // The highest purge round that a replica of each set has reported.
  std::map<ReplicaSetId, uint64_t> purge_rounds_;
  // By set: Request::acknowledged_records, from which the replicas can prove a rollback of each other.
  std::map<ReplicaSetId, google::protobuf::RepeatedPtrField<proto::BootRecord>> acknowledged_records_;
  std::map<DiskId, Semaphore> budgets_;
  // The set in which each server has last answered.
  std::map<DiskId, ReplicaSetId> last_sets_;
  UsageMonitor usage_monitor_;
  // In start order.
  IntrusiveList<Operation> waiting_operations_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::block
