#pragma once

#include "block/client/versioned_client.h"
#include "cluster/membership.h"
#include "proto/usage.pb.h"
#include "runtime/batcher.h"

namespace gyrefs::fs {

// Provides the inode counts of statfs. They are a sum over all replica sets, so the leader computes them for
// every node, and concurrent calls share one survey of the block servers.
class InodeUsageService {
 public:
  InodeUsageService(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server,
                    block::VersionedClient& blocks);

  // Also brings VersionedClient::is_nearly_full up to date.
  Task<block::InodeUsage> fetch_usage();

 private:
  Task<Result<proto::InodeUsageReply>> handle_fetch(const proto::InodeUsageRequest& request,
                                                    rpc::CallContext& context);
  Task<> survey_block_servers();

  Environment environment_;
  cluster::Membership& membership_;
  block::VersionedClient& blocks_;
  proto::InodeUsageReply last_survey_;
  TimePoint next_survey_time_ = TimePoint::min();
  Batcher<> surveys_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::fs
