#pragma once

#include "space/server/region_table.h"

namespace gyrefs::space {

// Tells readers the layouts of live extents.
class LookupService {
 public:
  LookupService(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server,
                RegionTable& table);

 private:
  Task<Result<proto::SpaceLookupReply>> handle_lookup(const proto::SpaceLookupRequest& request,
                                                      rpc::CallContext& context);

  cluster::Membership& membership_;
  RegionTable& table_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::space
