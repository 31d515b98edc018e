#include "block/server/versioned_service.h"

#include "base/invariant.h"
#include "block/server/key_listing.h"

namespace gyrefs::block {
namespace {

using Request = proto::VersionedRequest;
using Reply = proto::VersionedReply;

StoreKey get_promise_key(const StoreKey& key) {
  return key.with_space_and_index(key.space | StoreKey::kPromiseFlag, key.index);
}

// The top of the log is only for the transactions that free it (I11).
bool may_overdraw(const proto::MetadataUsage& usage, MetadataUse use) {
  return permits_overdraft(usage, use) || !GYREFS_GUARD(overdraft_limit);
}

}  // namespace

VersionedService::VersionedService(const Environment& environment, rpc::RpcServer& server,
                                   MetadataStore& store, AccessControl& access, ReplicaTable& replicas)
    : environment_(environment),
      store_(store),
      access_(access),
      replicas_(replicas),
      service_(environment, server) {
  service_.add_method(this, &VersionedService::serve_request);
}

Task<Result<Reply>> VersionedService::serve_request(const Request& request, rpc::CallContext& context) {
  const uint32_t space = request.entry().space();
  if (space == 0 || space >= StoreKey::kTombstoneFlag || request.range_bounds_size() % 2 != 0) {
    co_return make_error(EINVAL, "malformed versioned block request");
  }
  CO_ASSIGN_OR_RETURN(Replica* const replica, find_replica(replicas_, request.replica_set()));
  Call call{.request = request,
            .caller = context.caller,
            .replica = *replica,
            .key = StoreKey::decode(request.replica_set(), request.entry())};
  if (!call.is_exempt()) CO_RETURN_IF_ERROR(co_await access_.admit_caller(context));
  if (!replica->is_caught_up() && replica->is_member()) {
    const TimePoint deadline = environment_.runtime.get_time() + kAdmissionTimeout;
    while (!replica->is_caught_up() && co_await replica->get_condition().wait_until(deadline)) {
    }
  }
  call.boot_number = replica->get_boot_number();
  CO_RETURN_IF_ERROR(check_call(call));
  // Taken before the operation, so that a value that is read was not deleted in this purge round.
  call.reply.set_purge_round(replica->get_state().purge_round());
  if (replica->has_deferred_entries()) {
    if (request.operation() == Request::LIST)
      co_return make_error(ClusterError::kUnavailable, "a listing would omit the deferred entries");
    // A tombstone supersedes a deferred entry in either order.
    if (request.operation() != Request::ERASE)
      CO_RETURN_IF_ERROR(co_await replica->merge_deferred_entry(call.key.get_entry_key()));
  }
  CO_RETURN_IF_ERROR(co_await run_operation(call));
  CO_RETURN_IF_ERROR(check_call(call));
  GYREFS_CHECK_INVARIANT(I2, replica->get_state().integrity() == proto::ReplicaState::COMPLETE);
  *call.reply.mutable_boot_numbers() = replica->get_state().boot_numbers();
  *call.reply.mutable_usage() = store_.get_usage();
  call.reply.mutable_usage()->set_has_deferred_entries(is_congested(call.reply.usage()) &&
                                                       has_deferred_entries(replicas_));
  call.reply.set_slot(replica->get_own_slot());
  call.reply.set_set_count(replica->get_state().set_count());
  call.reply.set_object_count(store_.get_index().get_sums(request.replica_set()).object_count);

  call.reply.set_loss_count(replica->get_state().loss_count());
  call.reply.set_total_loss_count(replica->get_total_loss_count());
  co_return std::move(call.reply);
}

Status VersionedService::check_call(const Call& call) const {
  if (!call.is_exempt()) RETURN_IF_ERROR(access_.check_access(call.caller));
  if (call.request.operation() != Request::LIST &&
      call.key.select_set(call.replica.get_state().set_count()) != call.key.replica_set &&
      GYREFS_GUARD(split_key_check))
    return make_error(ClusterError::kUnavailable, "the key has moved to another replica set");
  if (call.replica.is_caught_up() && call.replica.get_boot_number() == call.boot_number) return {};
  return make_error(ClusterError::kUnavailable, "the block server is catching up");
}

Task<Status> VersionedService::admit_change(Call& call, StoreKey key, Version version) {
  CO_RETURN_IF_ERROR(co_await store_.prepare_merge(key, version));
  CO_RETURN_IF_ERROR(check_call(call));
  call.replica.request_synchronization();
  co_return Status();
}

Task<> VersionedService::commit_change(Call& call) {
  call.reply.set_change_count(call.replica.record_client_change(call.request));
  call.reply.set_last_timeout_time(call.replica.get_state().boot_history().rbegin()->last_timeout_time());
  co_await store_.flush();
}

Task<Status> VersionedService::run_operation(Call& call) {
  switch (call.request.operation()) {
    case Request::READ:
      co_await read_block(call);
      co_return Status();
    case Request::WRITE:
    case Request::WRITE_RESERVED:
    case Request::RESERVE_SPACE:
      co_return co_await write_block(call);
    case Request::RESERVE:
      co_return co_await reserve_block(call);
    case Request::ERASE:
      co_return co_await erase_blocks(call);
    case Request::LIST:
      *call.reply.mutable_page() =
          co_await list_keys(store_, StoreKey::decode_cursor(call.key.replica_set, call.request.first_key()));
      co_return Status();
    default:
      co_return make_error(EINVAL, "unknown versioned block operation");
  }
}

Task<> VersionedService::read_block(Call& call) {
  if (std::optional<proto::StoreEntry> entry = co_await store_.read(call.key)) {
    *call.reply.mutable_entry() = *std::move(entry);
  } else if (co_await store_.is_deleted(call.key)) {
    call.reply.set_outcome(Reply::DELETED);
    co_await store_.flush();
  }
}

bool VersionedService::refuse_if_superseded(Call& call) {
  const Version version = decode_version(call.request.entry());
  Version highest = version;
  for (const StoreKey& key : {call.key, get_promise_key(call.key)}) {
    if (const auto* entry = store_.get_index().find(key)) highest = std::max(highest, entry->version);
  }
  if (highest == version) return false;
  call.reply.set_outcome(Reply::SUPERSEDED);
  encode_version(highest, *call.reply.mutable_entry());
  return true;
}

std::optional<uint64_t> VersionedService::admit_reservation(const Call& call) {
  const Version version = decode_version(call.request.entry());
  const MetadataIndex& index = store_.get_index();
  const MetadataIndex::Entry* previous = index.find(call.key);
  const auto added_bytes = static_cast<int64_t>(version.counter - (previous ? previous->version.counter : 0));
  const auto use = MetadataUse(call.request.metadata_use());
  const proto::MetadataUsage usage = store_.get_usage();
  // A transaction that waits for no other one would otherwise wait for ever.
  const bool admits_overdraft =
      call.request.may_overdraw() && may_overdraw(usage, use) &&
      index.get_transaction_bytes(call.caller) == usage.transaction_reserved_bytes();
  const bool is_admitted =
      added_bytes <= get_reservable_bytes(usage, use) ? !is_out_of_space(usage, use, 0) : admits_overdraft;
  if (!is_admitted && store_.is_newer(call.key, version)) return std::nullopt;
  return std::min(call.request.requested_surplus(),
                  get_max_surplus(usage, use, added_bytes, version.counter));
}

Task<Status> VersionedService::write_block(Call& call) {
  CO_RETURN_IF_ERROR(co_await admit_change(call, call.key));
  if (call.request.operation() == Request::WRITE_RESERVED && refuse_if_superseded(call)) co_return Status();
  // The tombstone of an absent key may have been purged since the write was sent.
  if (call.replica.is_obsolete(call.request.purge_round()) && store_.get_index().find(call.key) == nullptr &&
      GYREFS_GUARD(tombstone_purge_round)) {
    call.reply.set_outcome(Reply::STALE_PURGE_ROUND);
    call.reply.set_purge_round(call.replica.get_state().purge_round());
    co_return Status();
  }
  const proto::StoreEntry& entry = call.request.entry();
  Version version = decode_version(entry);
  if (call.request.operation() == Request::RESERVE_SPACE) {
    const std::optional<uint64_t> surplus = admit_reservation(call);
    if (!surplus) {
      call.reply.set_outcome(Reply::NO_SPACE);
      co_return Status();
    }
    call.reply.set_granted_surplus(*surplus);
    version.counter += *surplus;
  }
  CO_RETURN_IF_ERROR(store_.merge(call.key, version, entry.value()));
  co_await commit_change(call);
  co_return Status();
}

Task<Status> VersionedService::reserve_block(Call& call) {
  CO_RETURN_IF_ERROR(co_await admit_change(call, call.key));
  if (refuse_if_superseded(call)) co_return Status();
  CO_RETURN_IF_ERROR(store_.merge(get_promise_key(call.key), decode_version(call.request.entry()), {}));
  co_await commit_change(call);
  co_await read_block(call);
  co_return Status();
}

Task<Status> VersionedService::erase_blocks(Call& call) {
  const auto& bounds = call.request.range_bounds();
  for (int index = 0; index < bounds.size(); index += 2) {
    const StoreKey key =
        call.key.with_space_and_index(call.key.space | StoreKey::kTombstoneFlag, bounds[index + 1]);
    CO_RETURN_IF_ERROR(co_await admit_change(call, key, {0, bounds[index]}));
    CO_RETURN_IF_ERROR(store_.merge(key, {call.replica.get_state().purge_round(), bounds[index]}, {}));
  }
  co_await commit_change(call);
  co_return Status();
}

}  // namespace gyrefs::block
