#include "block/server/access_control.h"

#include <bit>

#include "base/invariant.h"

namespace gyrefs::block {

const StoreKey AccessControl::kFenceTableKey = StoreKey::make(MetadataStore::kLocalSet, 0, 0, 0);

AccessControl::AcceptedWrite::AcceptedWrite(AccessControl& access, Incarnation caller, bool is_background)
    : access_(access), caller_(caller), is_background_(is_background) {
  // The stored table may be outdated. The first lease of a process follows the current one.
  GYREFS_CHECK_INVARIANT(I2, access.has_had_lease_);
  access.accepted_writes_.push_back(*this);
}

AccessControl::AcceptedWrite::~AcceptedWrite() {
  // The space of an incarnation may be reused as soon as its fence is acknowledged.
  GYREFS_CHECK_INVARIANT(I3, !access_.applied_table_.is_fenced(caller_));
  access_.write_finished_.notify_all();
}

Task<> AccessControl::load_fence_table() {
  const std::optional<proto::StoreEntry> entry = co_await store_.read(kFenceTableKey);
  proto::StoredFenceTable stored;
  if (!entry || !stored.ParseFromString(entry->value())) co_return;
  table_ = {stored.epoch(),
            stored.next_incarnation(),
            {stored.active().begin(), stored.active().end()},
            decode_stamp(stored.stamp())};
  applied_table_ = table_;
  has_outdated_verdict_ = stored.is_outdated();
  if (stored.epoch() != 0) environment_.disk_directory.set_instance_id(stored.instance_id());
}

void AccessControl::store_fence_table() {
  proto::StoredFenceTable stored;
  stored.set_epoch(table_.epoch);
  stored.set_instance_id(environment_.disk_directory.get_instance_id().value_or(0));
  stored.set_next_incarnation(table_.next_incarnation);
  stored.set_is_outdated(has_outdated_verdict_);
  stored.mutable_active()->Add(table_.active.begin(), table_.active.end());
  if (!table_.stamp.is_empty()) *stored.mutable_stamp() = encode_stamp(table_.stamp);
  store_.write_local(kFenceTableKey, stored.SerializeAsString());
}

Task<> AccessControl::store_outdated_verdict() {
  const Epoch epoch = table_.epoch;
  co_await store_.wait_for_space();
  if (table_.epoch != epoch || std::exchange(has_outdated_verdict_, true)) co_return;
  store_fence_table();
  co_await store_.flush();
}

Task<> AccessControl::apply_fence_table(FenceTable table) {
  if (table.epoch <= applied_table_.epoch) co_return;
  co_await store_.wait_for_space();
  if (table.epoch > table_.epoch) {
    table_ = table;
    has_outdated_verdict_ = false;
    store_fence_table();
  }
  // Accepted writes of versioned blocks precede the table in the log.
  co_await store_.flush();
  const auto is_fenced = [this](const AcceptedWrite& write) { return table_.is_fenced(write.get_caller()); };
  while (GYREFS_GUARD(fence_drain) &&
         std::any_of(accepted_writes_.begin(), accepted_writes_.end(), is_fenced)) {
    environment_.count_event("probe_fence_waited_for_write");
    co_await write_finished_.wait();
  }
  if (table.epoch > applied_table_.epoch) applied_table_ = std::move(table);
}

void AccessControl::extend_lease(TimePoint deadline) {
  lease_.extend(environment_.runtime.get_time(), deadline);
  has_had_lease_ = true;
  lease_extended_.notify_all();
}

Task<Status> AccessControl::admit_caller(const rpc::CallContext& context) {
  if (!has_lease() && !table_.is_fenced(context.caller)) {
    co_await lease_extended_.wait_until(environment_.runtime.get_time() + kAdmissionTimeout);
    // The RpcServer has compared the stamp from before this lease, which may precede both histories.
    if (table_.stamp.has_diverged_from(*context.caller_history) && GYREFS_GUARD(history_after_lease))
      co_return make_error(ClusterError::kUnreachable, "the caller has run on other disks");
  }
  co_return check_access(context.caller);
}

Status AccessControl::check_access(Incarnation caller) const {
  if (table_.is_fenced(caller) && GYREFS_GUARD(fence)) {
    const uint64_t count = ++environment_.metrics.get_counter("fenced_request_count");
    if (std::has_single_bit(count)) {
      environment_.logger.warn("refused the fenced incarnation {}; fenced_request_count is {}", caller,
                               count);
    }
    return make_error(EACCES, fmt::format("incarnation {} is fenced", caller));
  }
  return !GYREFS_GUARD(block_server_lease) || has_lease()
             ? Status()
             : make_error(ClusterError::kUnavailable, "the block server has no lease");
}

}  // namespace gyrefs::block
