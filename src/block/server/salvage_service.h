#pragma once

#include "block/server/access_control.h"
#include "block/server/replica.h"
#include "rpc/rpc_server.h"

namespace gyrefs::block {

// Returns true if one of the replica sets has no complete replica, and waits for an administrator.
bool needs_salvage(const ReplicaTable& replicas);

// Serves the requests that follow a loss of metadata beyond the fault tolerance. They need no lease.
class SalvageService {
 public:
  SalvageService(const Environment& environment, rpc::RpcServer& server, MetadataStore& store,
                 const AccessControl& access, ReplicaTable& replicas);

 private:
  Task<Result<proto::SalvageMetadataReply>> allow_salvage(const proto::SalvageMetadataRequest& request,
                                                          rpc::CallContext& context);
  Task<Result<proto::SurveyMetadataReply>> survey_identifiers(const proto::SurveyMetadataRequest& request,
                                                              rpc::CallContext& context);

  Runtime& runtime_;
  MetadataStore& store_;
  const AccessControl& access_;
  ReplicaTable& replicas_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::block
