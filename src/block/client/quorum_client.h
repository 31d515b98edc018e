#pragma once

#include <map>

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
  static bool is_refusal(const Reply& reply) {
    return reply.outcome() == Reply::SUPERSEDED || reply.outcome() == Reply::STALE_GENERATION;
  }

  const Placement& get_placement() const { return placement_; }
  size_t get_majority() const { return environment_.config.fault_tolerance + 1; }
  // Returns the highest generation that a replica of the set has reported.
  uint64_t get_generation(ReplicaSetId replica_set) { return generations_[replica_set]; }
  // Returns the unreachable replicas of the oldest operation, if it has waited for at least `duration`.
  std::vector<DiskId> get_blocking_disks(Duration duration) const;
  bool is_nearly_full() const { return !nearly_full_servers_.empty(); }
  bool is_full() const {
    return std::ranges::any_of(nearly_full_servers_, [](const auto& entry) { return entry.second.is_full; });
  }
  TimePoint get_fill_time() const { return fill_time_; }

 private:
  struct NearlyFullServer {
    // One of its sets.
    ReplicaSetId replica_set;
    bool is_full;
  };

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
  };

  Task<> retry_replica(std::shared_ptr<Operation> operation, size_t slot_index);
  Task<> send_request(std::shared_ptr<Operation> operation, size_t slot_index, Semaphore::Permit permit);
  Task<Result<Reply>> call_server(DiskId disk, const Request& request);
  void discard_superseded_replies(Operation& operation);
  // Polls the nearly full servers, because callers that see is_nearly_full may send them nothing more.
  Task<> poll_nearly_full_servers();

  Environment environment_;
  rpc::RpcClient& rpc_;
  Placement placement_;
  std::map<ReplicaSetId, uint64_t> generations_;
  std::map<DiskId, Semaphore> budgets_;
  std::map<DiskId, NearlyFullServer> nearly_full_servers_;
  Condition server_filled_;
  TimePoint fill_time_;
  // In start order.
  IntrusiveList<Operation> waiting_operations_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::block
