#pragma once

#include "cluster/membership.h"
#include "proto/space.pb.h"
#include "rpc/rpc_server.h"

namespace gyrefs::space {

// Pools the latency ratios of all readers, and tells them the slow disks. In a large cluster one reader has
// only a few samples of each disk, and none before it needs them.
class ReadLatencyService {
 public:
  ReadLatencyService(const Environment& environment, const cluster::ClusterView& view,
                     rpc::RpcServer& server);

 private:
  struct RatioSums {
    double sample_count = 0;
    double ratio = 0;
  };

  Task<Result<proto::SpaceReadLatencyReply>> handle_report(const proto::SpaceReadLatencyRequest& request,
                                                           rpc::CallContext& context);

  Runtime& runtime_;
  const cluster::ClusterView& view_;
  // Indexed by DiskId. They decay with time, so a disk that all readers avoid is tried again.
  std::vector<RatioSums> sums_;
  TimePoint decay_time_ = runtime_.get_time();
  rpc::RpcService service_;
};

}  // namespace gyrefs::space
