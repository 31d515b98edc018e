#pragma once

#include "space/repair/row_repairer.h"

namespace gyrefs::space {

// Verifies and repairs every shard of the live rows: of all regions on request, and in the background once in
// each Config::scrub_interval.
class Scrubber {
 public:
  Scrubber(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server,
           RegionTable& table, RowRepairer& repairer);

 private:
  Task<Result<proto::SpaceScrubReply>> handle_scrub(const proto::SpaceScrubRequest& request,
                                                    rpc::CallContext& context);
  Task<> run_background_scrub();
  // Adds the outcome to `totals`. The region must exist. An open region counts as incomplete.
  Task<> scrub_region(RegionId id, proto::SpaceScrubReply& totals);

  Environment environment_;
  cluster::Membership& membership_;
  RegionTable& table_;
  RowRepairer& repairer_;
  uint64_t& scrubbed_bytes_;
  rpc::RpcService service_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
