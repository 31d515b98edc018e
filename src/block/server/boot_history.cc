#include "block/server/boot_history.h"

#include <algorithm>

namespace gyrefs::block {
namespace {

using BootHistory = google::protobuf::RepeatedPtrField<proto::BootRecord>;

uint64_t get_last_timeout_time(const BootHistory& history) {
  return history.empty() ? 0 : history.rbegin()->last_timeout_time();
}

bool is_record_missing(const BootHistory& history, const proto::BootRecord& record) {
  if (history.empty() || record.boot_number() < history[0].boot_number()) return false;
  // A replaced disk that starts again can take higher boot numbers than its replacement.
  const uint64_t rebuild_boot_number = history.rbegin()->rebuild_boot_number();
  if (record.rebuild_boot_number() < rebuild_boot_number && record.boot_number() != rebuild_boot_number)
    return false;
  return std::ranges::none_of(history, [&](const proto::BootRecord& listed) {
    return listed.boot_number() == record.boot_number() && listed.change_count() >= record.change_count();
  });
}

}  // namespace

void append_boot_record(proto::ReplicaState& state) {
  constexpr int kMaxBootRecordCount = 16;
  auto& history = *state.mutable_boot_history();
  proto::BootRecord record;
  record.set_boot_number(state.boot_numbers(state.slot()));
  if (!history.empty()) {
    record.set_last_timeout_time(history.rbegin()->last_timeout_time());
    history.rbegin()->clear_last_timeout_time();
    record.set_rebuild_boot_number(history.rbegin()->rebuild_boot_number());
    history.rbegin()->clear_rebuild_boot_number();
  }
  if (history.size() >= kMaxBootRecordCount) history.erase(history.begin());
  history.Add(std::move(record));
}

bool claims_completeness(const proto::ReplicaState& state) {
  return state.integrity() == proto::ReplicaState::COMPLETE || !state.lost_entries().empty();
}

bool lacks_boot_record(const proto::ReplicaState& state, const proto::BootRecord& record) {
  return is_record_missing(state.boot_history(), record);
}

bool inherit_boot_history(proto::ReplicaState& state, const proto::ReplicaState& peer) {
  if (state.integrity() != proto::ReplicaState::INCOMING || peer.role() != proto::ReplicaState::MEMBER ||
      peer.slot() != state.slot() || peer.term() >= state.term())
    return false;
  // The history of an incomplete replica may have been lost with its entries.
  const bool has_later_timeout =
      claims_completeness(peer) &&
      get_last_timeout_time(peer.boot_history()) > get_last_timeout_time(peer.predecessor_history());
  const BootHistory& history = has_later_timeout ? peer.boot_history() : peer.predecessor_history();
  if (get_last_timeout_time(history) <= get_last_timeout_time(state.predecessor_history())) return false;
  *state.mutable_predecessor_history() = history;
  return true;
}

bool proves_predecessor_loss(const proto::ReplicaState& state, const proto::BootRecord& record) {
  const BootHistory& history = state.predecessor_history();
  // The predecessor has run on after the copy. A record of that time has at least the last_timeout_time of
  // the copy, or else is of a later rebuild.
  if (record.boot_number() == 0 || get_last_timeout_time(history) <= record.last_timeout_time()) return false;
  const proto::BootRecord& last = *history.rbegin();
  return record.boot_number() >> kTermShift == last.boot_number() >> kTermShift &&
         record.rebuild_boot_number() == last.rebuild_boot_number() && is_record_missing(history, record);
}

bool store_peer_record(proto::ReplicaState& state, const proto::ReplicaState& peer) {
  if (peer.role() != proto::ReplicaState::MEMBER || peer.slot() == state.slot() ||
      std::cmp_greater_equal(peer.slot(), state.boot_numbers_size()) || peer.boot_history().empty())
    return false;
  while (state.peer_records_size() < state.boot_numbers_size()) state.add_peer_records();
  proto::BootRecord& stored = *state.mutable_peer_records(peer.slot());
  const proto::BootRecord& last = *peer.boot_history().rbegin();
  if (std::pair(last.boot_number(), last.change_count()) <=
      std::pair(stored.boot_number(), stored.change_count()))
    return false;
  if (stored.boot_number() != 0 && claims_completeness(peer) && lacks_boot_record(peer, stored)) return false;
  if (proves_predecessor_loss(peer, stored)) return false;
  // A zeroed disk starts with a last_timeout_time of 0, and its predecessor may return.
  const uint64_t last_timeout_time = std::max(stored.last_timeout_time(), last.last_timeout_time());
  stored = last;
  stored.set_last_timeout_time(last_timeout_time);
  // The peer can finish its rebuild and serve before it sends another record.
  if (!claims_completeness(peer)) stored.set_rebuild_boot_number(last.boot_number());
  return true;
}

bool raise_peer_change_count(proto::ReplicaState& state, int slot, const proto::BootRecord& record) {
  if (slot >= state.peer_records_size()) return false;
  proto::BootRecord& stored = *state.mutable_peer_records(slot);
  if (stored.boot_number() != record.boot_number() || stored.change_count() >= record.change_count())
    return false;
  stored.set_change_count(record.change_count());
  stored.set_last_timeout_time(std::max(stored.last_timeout_time(), record.last_timeout_time()));
  return true;
}

}  // namespace gyrefs::block
