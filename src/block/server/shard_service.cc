#include "block/server/shard_service.h"

namespace gyrefs::block {

ShardService::ShardService(const Environment& environment, rpc::RpcServer& server, MetadataStore& store,
                           AccessControl& access, ShardTable& table, std::function<bool()> is_caught_up)
    : environment_(environment),
      store_(store),
      access_(access),
      table_(table),
      is_caught_up_(std::move(is_caught_up)),
      service_(environment, server) {
  service_.add_method(this, &ShardService::allocate_shards);
  service_.add_method(this, &ShardService::trim_shards);
  service_.add_method(this, &ShardService::adopt_shards);
  service_.add_method(this, &ShardService::complete_shard_table);
  service_.add_method(this, &ShardService::list_shards);
  service_.add_method(this, &ShardService::exchange_page_quota);
}

auto ShardService::allocate_shards(const proto::AllocateShardsRequest& request, rpc::CallContext& context)
    -> Task<ChangeResult> {
  Mutex::Permit lock = co_await change_mutex_.acquire();
  if (!advance_sequence(context.caller, request.sequence()) && GYREFS_GUARD(allocation_sequence)) {
    co_return make_error(ClusterError::kSuperseded,
                         fmt::format("sequence {} is obsolete", request.sequence()));
  }
  if (!table_.is_complete() && GYREFS_GUARD(shard_adoption)) co_return make_incomplete_table_error();
  std::vector<ShardRows> shards;
  uint64_t free_count = table_.get_free_sector_count();
  for (const proto::ShardRows& message : request.shards()) {
    shards.push_back(decode_shard_rows(message));
    const uint64_t row_count = table_.get_missing_rows(shards.back()).get_total_length();
    if (row_count > free_count) {
      co_return make_error(ENOSPC,
                           fmt::format("{} rows do not fit into {} free sectors", row_count, free_count));
    }
    free_count -= row_count;
  }
  for (const ShardRows& shard : shards) {
    CO_RETURN_IF_ERROR(co_await admit_change(context));
    CO_RETURN_IF_ERROR(table_.allocate_rows(shard));
  }
  lock.reset();
  co_return co_await commit_changes(context.caller);
}

Task<Result<proto::TrimShardsReply>> ShardService::trim_shards(const proto::TrimShardsRequest& request,
                                                               rpc::CallContext& context) {
  Mutex::Permit lock = co_await change_mutex_.acquire();
  advance_sequence(context.caller, request.sequence());
  if (!table_.is_complete()) co_return make_incomplete_table_error();
  proto::TrimShardsReply reply;
  for (const proto::ShardRows& shard : request.shards()) {
    CO_RETURN_IF_ERROR(co_await admit_change(context));
    if (!table_.trim_rows(decode_shard_rows(shard))) *reply.add_refused_shards() = shard.id();
  }
  lock.reset();
  co_await table_.wait_for_trimmed_sectors();
  CO_RETURN_IF_ERROR(co_await commit_changes(context.caller));
  co_return reply;
}

auto ShardService::adopt_shards(const proto::AdoptShardsRequest& request, rpc::CallContext& context)
    -> Task<ChangeResult> {
  for (const proto::AdoptedShard& shard : request.shards()) {
    CO_RETURN_IF_ERROR(co_await admit_change(context));
    // A delayed request must not restore rows that have been trimmed since.
    if (table_.is_complete()) break;
    CO_RETURN_IF_ERROR(table_.adopt_rows(decode_shard_rows(shard.rows()), shard.base_sector()));
  }
  co_return co_await commit_changes(context.caller);
}

auto ShardService::complete_shard_table(const proto::CompleteShardTableRequest& request,
                                        rpc::CallContext& context) -> Task<ChangeResult> {
  CO_RETURN_IF_ERROR(co_await admit_change(context));
  if (request.table_instance() != instance_)
    co_return make_error(ClusterError::kSuperseded, "the block server has restarted");
  table_.store_header(request.reconciled_boot_id());
  co_return co_await commit_changes(context.caller);
}

Task<Result<proto::ListShardsReply>> ShardService::list_shards(const proto::ListShardsRequest& request,
                                                               rpc::CallContext& context) {
  CO_RETURN_IF_ERROR(co_await access_.admit_caller(context));
  proto::ListShardsReply reply;
  reply.set_table_instance(instance_);
  reply.set_is_complete(table_.is_complete());
  reply.set_reconciled_boot_id(table_.get_reconciled_boot_id());
  reply.set_free_sector_count(table_.get_free_sector_count());
  for (const ShardRows& shard : table_.list_shards(decode_shard_id(request.first()))) {
    encode_shard_rows(shard, *reply.add_shards());
  }
  co_return reply;
}

Task<Result<proto::PageQuotaReply>> ShardService::exchange_page_quota(const proto::PageQuotaRequest& request,
                                                                      rpc::CallContext& context) {
  CO_RETURN_IF_ERROR(co_await access_.admit_caller(context));
  PageArea& area = store_.get_page_area();
  area.accept_grant(request.sector_count());
  // Each request ends the wait of the previous one, whose caller may be gone.
  const uint64_t request_number = ++quota_request_count_;
  area.get_quota_condition().notify_all();
  while (request_number == quota_request_count_ && area.get_quota() == request.sector_count() &&
         area.get_needed_quota() == area.get_quota() && !request.needs_prompt_reply() && is_caught_up_())
    co_await area.get_quota_condition().wait();
  area.record_quota_report();
  proto::PageQuotaReply reply;
  reply.set_sector_count(area.get_quota());
  reply.set_needed_sector_count(area.get_needed_quota());
  reply.set_is_catching_up(!is_caught_up_());
  co_return reply;
}

Task<Status> ShardService::admit_change(const rpc::CallContext& context) {
  CO_RETURN_IF_ERROR(co_await access_.admit_caller(context));
  co_await store_.wait_for_space();
  co_return access_.check_access(context.caller);
}

auto ShardService::commit_changes(Incarnation caller) -> Task<ChangeResult> {
  if (GYREFS_GUARD(trim_durability)) co_await store_.flush();
  CO_RETURN_IF_ERROR(access_.check_access(caller));
  co_return proto::ShardChangeReply();
}

bool ShardService::advance_sequence(Incarnation caller, uint64_t sequence) {
  uint64_t& highest_sequence = highest_sequences_[caller];
  highest_sequence = std::max(highest_sequence, sequence);
  return sequence == highest_sequence;
}

}  // namespace gyrefs::block
