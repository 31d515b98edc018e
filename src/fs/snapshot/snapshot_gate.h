#pragma once

#include "fs/node_context.h"
#include "proto/snapshot.pb.h"

namespace gyrefs::fs {

class Flusher;

// Lets the leader stop the changes of this member while it adds a snapshot, and answers its rounds.
class SnapshotGate {
 public:
  // A snapshot waits for the change that holds it.
  using Pass = Semaphore::Permit;

  SnapshotGate(const NodeContext& context, rpc::RpcServer& server, Flusher& flusher);

  // Waits while the gate is closed. The caller holds no pin, no inode lock and no other pass. It keeps the
  // result until its change is dirty, or committed at the metanode.
  Task<Pass> acquire_pass() { return passes_.acquire(); }
  // Returns true once the gate grants no passes.
  Task<bool> wait_until_closed();

 private:
  static constexpr uint64_t kPassCount = UINT32_MAX;

  // The closure of the gate for one attempt.
  struct Closure {
    // Set once the member has no change in progress and no dirty write, or the gate has opened.
    Event is_settled;
    Event open_requested;
    bool is_flushed = false;
    bool is_open = false;
  };

  Task<Result<proto::SnapshotRoundReply>> handle_round(const proto::SnapshotRoundRequest& request,
                                                       rpc::CallContext& call);
  Task<Status> close_gate(Epoch attempt, Duration timeout);
  Status open_gate(Epoch attempt);
  Task<> run_closure(std::shared_ptr<Closure> closure, Duration timeout);
  Task<bool> hold_gate_closed(Closure& closure);
  Task<bool> wait_for_open_request(Closure& closure, Duration timeout);

  NodeContext context_;
  Flusher& flusher_;
  Semaphore passes_{kPassCount};
  // The latest attempt, and its closure unless that has been opened by a request.
  Epoch attempt_ = 0;
  std::shared_ptr<Closure> closure_;
  Condition closed_;
  rpc::RpcService service_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
