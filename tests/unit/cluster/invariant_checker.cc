#include "invariant_checker.h"

#include <fmt/format.h>

#include "block/client/block_client.h"

namespace gyrefs::cluster {

Duration InvariantChecker::run_until(const std::function<bool()>& predicate, Duration time_limit) {
  const TimePoint start_time = simulator_.get_time();
  const auto is_finished = [&] {
    check_members();
    return !violation_.empty() || predicate();
  };
  const bool has_succeeded = simulator_.run_until(is_finished, time_limit) && violation_.empty();
  return has_succeeded ? simulator_.get_time() - start_time : Duration::max();
}

void InvariantChecker::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void InvariantChecker::record_allocated_epoch(Epoch epoch, Epoch previous_epoch) {
  require(epoch > previous_epoch && allocated_epochs_.insert(epoch).second, "an allocated epoch is not new",
          epoch);
}

void InvariantChecker::require(bool condition, std::string_view description, uint64_t subject) {
  if (condition || !violation_.empty()) return;
  violation_ = fmt::format("seed {} at {} ms: {}: {}", simulator_.get_seed(),
                           simulator_.get_time().time_since_epoch() / 1ms, description, subject);
}

void InvariantChecker::adopt_view(const ClusterView& view) {
  require(view.next_incarnation >= view_.next_incarnation, "next_incarnation has decreased", view.epoch);
  for (Incarnation incarnation = 1; incarnation < view.next_incarnation; ++incarnation) {
    const MemberState state = view.get_state(incarnation);
    require(state >= view_.get_state(incarnation), "the state of an incarnation went backwards", incarnation);
    if (state < MemberState::kFenced || view_.get_state(incarnation) >= MemberState::kFenced) continue;
    for (DiskId disk = 0; disk < view.disks.size(); ++disk)
      tasks_.spawn(check_block_server_refusal(incarnation, disk));
  }
  require(view.leader == view_.leader || view.find_active_member(view_.leader) == nullptr,
          "a former leader is active", view_.leader);
  for (size_t index = 0; index < view_.token_shards.size(); ++index) {
    const TokenShard& shard = view.token_shards.at(index);
    const TokenShard& previous = view_.token_shards[index];
    require(shard == previous ||
                (view.find_active_member(previous.server) == nullptr && shard.epoch > view_.epoch),
            "a token shard moved from an active server or has an old epoch", index);
    require(shard.server == kNoIncarnation || view.find_active_member(shard.server) != nullptr,
            "the server of a token shard is not active", index);
  }
  view_ = view;
}

void InvariantChecker::check_members() {
  size_t leader_count = 0;
  for (const auto& process : cluster_.get_members()) {
    if (!process->is_joined()) continue;
    Membership& membership = process->get_membership();
    const Incarnation self = membership.get_incarnation();
    const ClusterView& view = membership.get_view();
    if (view.epoch > view_.epoch) adopt_view(view);
    require(view.epoch != view_.epoch || view == view_, "two views have the same epoch", view.epoch);
    if (process->get_process().is_machine_paused() || !membership.has_lease()) continue;
    require(view_.get_state(self) == MemberState::kActive, "an expelled incarnation has a lease", self);
    if (view.leader == self) ++leader_count;
    if (view.epoch == view_.epoch) continue;
    for (Incarnation other = 1; other < view_.next_incarnation; ++other) {
      require(view_.get_state(other) < MemberState::kFenced || view.get_state(other) != MemberState::kActive,
              "a member with a lease accepts a fenced incarnation", other);
    }
  }
  require(leader_count <= 1, "several leaders have a lease", leader_count);
}

Task<> InvariantChecker::check_block_server_refusal(Incarnation incarnation, DiskId disk) {
  const Environment environment = simulator_.get_environment();
  rpc::RpcClient rpc(environment, incarnation);
  block::BlockClient client(environment, rpc, block::TrafficClass::kBackground);
  const Status status = co_await client.write_rows(disk, {}, 0, Buffer::allocate_zeroed(kSectorSize));
  // The server looks for the shard only if it has admitted the caller.
  require(!status.ok() && !has_error(status, ENXIO), "a block server accepts a fenced incarnation",
          incarnation);
}

}  // namespace gyrefs::cluster
