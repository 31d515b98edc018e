#pragma once

#include "block/client/block_client.h"
#include "proto/space.pb.h"
#include "rpc/rpc_server.h"

namespace gyrefs::space {

// Runs in each block server process, and executes the CopySteps of the leader. Its reads and writes carry the
// leader's incarnation and history, so the fence of a leader stops its copies too (P4).
class CopyService {
 public:
  CopyService(const Environment& environment, rpc::RpcServer& server);

 private:
  struct Clients {
    Clients(const Environment& environment, Incarnation leader)
        : rpc(environment, leader), blocks(environment, rpc, block::TrafficClass::kBackground) {
      rpc.set_history(&history);
    }

    TermHistory history;
    rpc::RpcClient rpc;
    block::BlockClient blocks;
  };

  Task<Result<proto::SpaceCopyReply>> handle_copy(const proto::SpaceCopyRequest& request,
                                                  rpc::CallContext& context);

  Environment environment_;
  // Those of the last caller. The steps of an earlier one keep theirs.
  std::shared_ptr<Clients> clients_;
  // Bounds the memory, also if the leader has given steps up.
  Semaphore step_slots_{4};
  rpc::RpcService service_;
};

}  // namespace gyrefs::space
