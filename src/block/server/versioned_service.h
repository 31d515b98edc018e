#pragma once

#include "block/server/access_control.h"
#include "block/server/replica.h"
#include "rpc/rpc_server.h"

namespace gyrefs::block {

// Serves versioned blocks to VersionedClient.
class VersionedService {
 public:
  VersionedService(const Environment& environment, rpc::RpcServer& server, MetadataStore& store,
                   AccessControl& access, ReplicaTable& replicas);

 private:
  // One request in progress.
  struct Call {
    const proto::VersionedRequest& request;
    Incarnation caller;
    Replica& replica;
    StoreKey key;
    uint64_t boot_number = 0;
    proto::VersionedReply reply;

    bool is_exempt() const { return KeySpace(key.space) == KeySpace::kClusterRecord; }
  };

  Task<Result<proto::VersionedReply>> serve_request(const proto::VersionedRequest& request,
                                                    rpc::CallContext& context);
  Status check_call(const Call& call) const;
  // After success, the caller may merge `key` before its next suspension.
  Task<Status> admit_change(Call& call, StoreKey key, Version version = {});
  // Makes the change of `call` durable, together with the change count of its reply.
  Task<> commit_change(Call& call);
  Task<Status> run_operation(Call& call);
  Task<> read_block(Call& call);
  // Returns the surplus to grant, or nullopt if the metadata area has no space for the reservation of `call`.
  std::optional<uint64_t> admit_reservation(const Call& call);
  Task<Status> write_block(Call& call);
  Task<Status> reserve_block(Call& call);
  Task<Status> erase_blocks(Call& call);
  // Sets the outcome SUPERSEDED and returns true if the key has a version or promise above the request's.
  bool refuse_if_superseded(Call& call);

  Environment environment_;
  MetadataStore& store_;
  AccessControl& access_;
  ReplicaTable& replicas_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::block
