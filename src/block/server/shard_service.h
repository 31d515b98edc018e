#pragma once

#include "block/server/access_control.h"
#include "block/server/shard_table.h"
#include "rpc/rpc_server.h"

namespace gyrefs::block {

// Serves the leader's requests that change and list the ShardTable, and grant the quota of the PageArea.
class ShardService {
 public:
  ShardService(const Environment& environment, rpc::RpcServer& server, MetadataStore& store,
               AccessControl& access, ShardTable& table, std::function<bool()> is_caught_up);

  // Rises several times a second while the pages lack quota and a leader serves the region table.
  uint64_t get_quota_request_count() const { return quota_request_count_; }

 private:
  using ChangeResult = Result<proto::ShardChangeReply>;

  Task<ChangeResult> allocate_shards(const proto::AllocateShardsRequest& request, rpc::CallContext& context);
  Task<Result<proto::TrimShardsReply>> trim_shards(const proto::TrimShardsRequest& request,
                                                   rpc::CallContext& context);
  Task<ChangeResult> adopt_shards(const proto::AdoptShardsRequest& request, rpc::CallContext& context);
  Task<ChangeResult> complete_shard_table(const proto::CompleteShardTableRequest& request,
                                          rpc::CallContext& context);
  Task<Result<proto::ListShardsReply>> list_shards(const proto::ListShardsRequest& request,
                                                   rpc::CallContext& context);
  Task<Result<proto::PageQuotaReply>> exchange_page_quota(const proto::PageQuotaRequest& request,
                                                          rpc::CallContext& context);
  // After a success, `caller` may make one change of the table before its next suspension.
  Task<Status> admit_change(const rpc::CallContext& context);
  // Returns once the changes are durable.
  Task<ChangeResult> commit_changes(Incarnation caller);
  // Records `sequence`, and returns false if `caller` has sent a higher one.
  bool advance_sequence(Incarnation caller, uint64_t sequence);

  Environment environment_;
  MetadataStore& store_;
  AccessControl& access_;
  ShardTable& table_;
  std::function<bool()> is_caught_up_;
  // Differs in each process, so that a reconciliation cannot span a restart.
  uint64_t instance_ = environment_.runtime.get_random_number();
  // Keeps the changes of different requests in the order of their arrival.
  Mutex change_mutex_;
  std::map<Incarnation, uint64_t> highest_sequences_;
  uint64_t quota_request_count_ = 0;
  rpc::RpcService service_;
};

}  // namespace gyrefs::block
