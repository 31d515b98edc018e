#pragma once

#include "space/mover/mover_context.h"

namespace gyrefs::space {

// Verifies and repairs all shards of written rows: those that a reader reports, the lost ones after each
// change of a disk, all on request, and all in the background once in each Config::scrub_interval.
class Scrubber {
 public:
  Scrubber(const MoverContext& context, rpc::RpcServer& server);

  // Returns the bytes that readers have reported, and that await their verification.
  uint64_t count_reported_bytes() const;

 private:
  Task<Result<proto::SpaceEmptyReply>> handle_corruption(const proto::SpaceCorruptionRequest& request,
                                                         rpc::CallContext& context);
  Task<Result<proto::SpaceScrubReply>> handle_scrub(const proto::SpaceScrubRequest& request,
                                                    rpc::CallContext& context);
  Task<> verify_reported_extent(Extent extent);
  Task<> verify_lost_rows();
  Task<> run_background_scrub();
  // Adds the outcome to `totals`. An open region counts as incomplete.
  Task<> scrub_region(RegionId id, proto::SpaceScrubReply& totals);
  // Returns the live bytes of the regions with `ids`: exactly for one page of them, or else extrapolated.
  Task<Result<uint64_t>> estimate_live_bytes(Range ids);

  struct Report {
    Event processed;
    bool is_verified = false;
  };

  MoverContext context_;
  std::map<Extent, std::shared_ptr<Report>> reports_;
  Semaphore report_slots_{16};
  uint64_t& scrubbed_bytes_;
  rpc::RpcService service_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::space
