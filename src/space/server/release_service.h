#pragma once

#include "space/server/usage_service.h"

namespace gyrefs::space {

// The requests that drop live bytes: the release of open regions, and frees. All are idempotent.
class ReleaseService {
 public:
  ReleaseService(const Environment& environment, cluster::Membership& membership, rpc::RpcServer& server,
                 RegionTable& table, UsageService& usage);

  // Increases with each free, except of preallocations, whose space a write has usually taken.
  uint64_t get_free_count() const { return free_count_; }

 private:
  using EmptyResult = Result<proto::SpaceEmptyReply>;

  Task<EmptyResult> handle_release(const proto::SpaceReleaseRequest& request, rpc::CallContext& context);
  Task<EmptyResult> handle_release_owner(const proto::SpaceReleaseOwnerRequest& request,
                                         rpc::CallContext& context);
  Task<EmptyResult> handle_free(const proto::SpaceFreeRequest& request, rpc::CallContext& context);
  void release_region(const RegionHandle& region, const RangeSet& kept_bytes, bool is_final);
  Task<EmptyResult> commit_table();

  Environment environment_;
  const cluster::ClusterView& view_;
  RegionTable& table_;
  UsageService& usage_;
  uint64_t free_count_ = 0;
  rpc::RpcService service_;
};

}  // namespace gyrefs::space
