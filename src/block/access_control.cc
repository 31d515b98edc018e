#include "block/access_control.h"

#include <bit>

namespace gyrefs {

const StoreKey AccessControl::kFenceTableKey = StoreKey::make(MetadataStore::kLocalSet, 0, 0, 0);

Task<> AccessControl::load_fence_table() {
  const std::optional<proto::StoreEntry> entry = co_await store_.read(kFenceTableKey);
  proto::StoredFenceTable stored;
  if (!entry || !stored.ParseFromString(entry->value())) co_return;
  table_ = {stored.epoch(), stored.next_incarnation(), {stored.active().begin(), stored.active().end()}};
  applied_epoch_ = table_.epoch;
}

void AccessControl::store_fence_table() {
  proto::StoredFenceTable stored;
  stored.set_epoch(table_.epoch);
  stored.set_next_incarnation(table_.next_incarnation);
  stored.mutable_active()->Add(table_.active.begin(), table_.active.end());
  store_.write_local(kFenceTableKey, stored.SerializeAsString());
}

Task<> AccessControl::apply_fence_table(FenceTable table) {
  const Epoch epoch = table.epoch;
  if (epoch <= applied_epoch_) co_return;
  co_await store_.wait_for_space();
  if (epoch > table_.epoch) {
    table_ = std::move(table);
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
  applied_epoch_ = std::max(applied_epoch_, epoch);
}

void AccessControl::extend_lease(TimePoint deadline) {
  lease_deadline_ = std::max(lease_deadline_, deadline);
  lease_extended_.notify_all();
}

Task<> AccessControl::wait_for_lease(Incarnation caller) {
  if (has_lease() || table_.is_fenced(caller)) co_return;
  co_await lease_extended_.wait_until(environment_.runtime.get_time() + kAdmissionTimeout);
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
             : make_error(EAGAIN, "the block server has no lease");
}

}  // namespace gyrefs
