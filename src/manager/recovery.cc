#include "manager/recovery.h"

#include "base/invariant.h"
#include "base/timeouts.h"
#include "manager/lost_log.h"
#include "manager/reservation_releaser.h"
#include "runtime/combinators.h"

namespace gyrefs::manager {

Recovery::Recovery(fs::NodeInstance& node, rpc::RpcServer& server, cluster::ClusterManager& manager,
                   QuotaManager& quotas, LogPrefetcher& prefetcher)
    : node_(node),
      context_(node.get_context()),
      manager_(manager),
      quotas_(quotas),
      prefetcher_(prefetcher),
      self_(context_.membership.get_incarnation()),
      replay_step_bytes_(context_.blocks.get_step_size()),
      tasks_(context_.tasks),
      service_(context_, server) {
  service_.add_method(this, &Recovery::list_unreplayed_inodes);
  tasks_.spawn(dispatch_members());
  tasks_.spawn(evict_inodes_periodically());
  tasks_.spawn(run_reservation_releases(context_));
}

// Members that reach a state together share a step. Steps run concurrently, because the replay of one
// member's writes may wait for the metadata of a member that dies later.
Task<> Recovery::dispatch_members() {
  while (true) {
    const cluster::ClusterView& view = context_.membership.get_view();
    const auto is_removed = [&](const auto& entry) { return !view.members.contains(entry.first); };
    std::erase_if(dispatched_states_, is_removed);
    std::erase_if(fence_epochs_, is_removed);
    std::map<cluster::MemberState, Members> members_by_state;
    for (const auto& [incarnation, member] : view.members) {
      if (member.state < cluster::MemberState::kFenced) continue;
      fence_epochs_.try_emplace(incarnation, view.epoch);
      // The logs show a successor which changes have taken effect.
      if (member.state == cluster::MemberState::kRecovered && member.is_lapsed() && GYREFS_GUARD(lapsed_logs))
        continue;
      if (std::exchange(dispatched_states_[incarnation], member.state) != member.state) {
        members_by_state[member.state].push_back(incarnation);
      }
    }
    for (const auto& [state, members] : members_by_state) {
      if (state == cluster::MemberState::kFenced) tasks_.spawn(replay_metadata(members));
      if (state == cluster::MemberState::kMetadataReplayed) tasks_.spawn(replay_writes(members));
      if (state == cluster::MemberState::kRecovered) tasks_.spawn(retire_logs(members));
    }
    co_await context_.membership.get_view_condition().wait();
  }
}

Task<> Recovery::replay_metadata(Members members) {
  return run_step(std::move(members), &Recovery::replay_member_metadata,
                  cluster::MemberState::kMetadataReplayed, "metadata");
}

Task<> Recovery::replay_writes(Members members) {
  co_await run_step(members, &Recovery::replay_member_writes, cluster::MemberState::kRecovered,
                    "dirty writes");
  for (const Incarnation member : members) {
    write_replays_.erase(member);
    cleanup_sets_.erase(member);
  }
  // A manager is a metanode only for as long as a replay needs one.
  co_await node_.get_inodes().evict_all();
}

// The cleanups that the leader has adopted make it a metanode again.
Task<> Recovery::evict_inodes_periodically() {
  while (true) {
    co_await context_.runtime.sleep_for(LeaseTiming(context_.config).base_period / 10);
    co_await node_.get_inodes().evict_all();
  }
}

Task<> Recovery::retire_logs(Members members) {
  co_await quotas_.wait_for_retirement(members);
  std::vector<Task<>> deletions;
  for (const Incarnation member : members) {
    // The repair reports and deletes what remains of a damaged log.
    if (context_.membership.get_view().damage.damaged_logs.contains(member)) continue;
    deletions.push_back(storage::delete_log(context_.blocks, block::KeySpace::kWriteLog, member));
    deletions.push_back(storage::delete_log(context_.blocks, block::KeySpace::kMetadataLog, member));
  }
  co_await run_all(context_.runtime, std::move(deletions));
  co_await manager_.remove_members(self_, std::move(members));
}

Task<Status> Recovery::replay_member_metadata(Incarnation member, Epoch epoch) {
  GYREFS_CHECK_INVARIANT(I12,
                         context_.membership.get_view().get_state(member) >= cluster::MemberState::kFenced);
  const Status status =
      co_await storage::replay_metadata_log(context_, context_.blocks, member, epoch, &replay_step_bytes_,
                                            prefetcher_.take_blocks(member), &cleanup_sets_[member]);
  co_return co_await accept_lost_log(member, status);
}

Task<Status> Recovery::replay_member_writes(Incarnation member, Epoch epoch) {
  GYREFS_CHECK_INVARIANT(
      I12, context_.membership.get_view().get_state(member) >= cluster::MemberState::kMetadataReplayed);
  fs::ReplayProgress& progress = write_replays_[member];
  TaskGroup space_wait(context_.runtime);
  space_wait.spawn(handle_space_wait(member, epoch, progress));
  const Status status = co_await fs::replay_write_log(context_, node_.get_inodes(), member, epoch, progress);
  if (progress.space_wait_started.is_set()) co_await space_wait.join();
  CO_RETURN_IF_ERROR(co_await accept_lost_log(member, status));
  co_await adopt_cleanups(member, epoch);
  co_return Status();
}

Task<> Recovery::adopt_cleanups(Incarnation member, Epoch epoch) {
  if (!cleanup_sets_.contains(member))
    cleanup_sets_.emplace(member,
                          co_await storage::read_cleanup_set(context_, context_.blocks, member, epoch));
  co_await node_.get_cleaner().adopt(cleanup_sets_.at(member));
}

// The space may have to come from the files that the member has unlinked.
Task<> Recovery::handle_space_wait(Incarnation member, Epoch epoch, fs::ReplayProgress& progress) {
  co_await progress.space_wait_started.wait();
  context_.logger.warn(
      "the replay of the dirty writes of {} waits for metadata space; delete files or snapshots",
      context_.membership.get_view().describe_member(member));
  co_await adopt_cleanups(member, epoch);
}

Task<Result<proto::ListUnreplayedInodesReply>> Recovery::list_unreplayed_inodes(
    const proto::ListUnreplayedInodesRequest&, rpc::CallContext&) {
  proto::ListUnreplayedInodesReply reply;
  const auto is_waiting = [](const auto& entry) { return entry.second.space_wait_started.is_set(); };
  if (std::ranges::none_of(write_replays_, is_waiting)) co_return reply;
  for (const auto& [member, progress] : write_replays_) {
    if (!progress.unreplayed_inodes) continue;
    reply.add_members(member);
    reply.mutable_inodes()->Add(progress.unreplayed_inodes->begin(), progress.unreplayed_inodes->end());
  }
  co_return reply;
}

Task<Status> Recovery::accept_lost_log(Incarnation member, Status replay_status) {
  if (!has_error(replay_status, EIO)) co_return replay_status;
  co_await record_lost_log(context_, member, fence_epochs_.at(member));
  co_return Status();
}

Task<> Recovery::run_step(Members members, Task<Status> (Recovery::*step)(Incarnation, Epoch),
                          cluster::MemberState state, std::string_view description) {
  const TimePoint start_time = context_.runtime.get_time();
  const cluster::ClusterView& view = context_.membership.get_view();
  // The first attempt needs no commit of its own. Each earlier attempt on these logs or their objects
  // preceded the commit of the members' state, or that of this leader.
  for (Epoch epoch = view.epoch;; epoch = co_await manager_.allocate_epoch(self_)) {
    std::vector<Task<Status>> steps;
    for (const Incarnation member : members) steps.push_back((this->*step)(member, epoch));
    const std::vector<Status> statuses = co_await collect_all(context_.runtime, std::move(steps));
    Members finished;
    Members failed;
    for (size_t index = 0; index < members.size(); ++index) {
      (statuses[index].ok() ? finished : failed).push_back(members[index]);
      if (statuses[index].ok()) continue;
      context_.logger.error("cannot replay the {} of {}: {}", description,
                            view.describe_member(members[index]), statuses[index].ToString());
    }
    for (const Incarnation member : finished) {
      context_.logger.info("replayed the {} of {} in {} ms", description, view.describe_member(member),
                           (context_.runtime.get_time() - start_time) / 1ms);
    }
    // The log of a manager is never the only copy of a write (record_lost_log).
    if (state == cluster::MemberState::kRecovered) co_await node_.get_objects().checkpoint_all();
    if (!finished.empty()) co_await manager_.advance_members(self_, finished, state);
    if (failed.empty()) co_return;
    members = std::move(failed);
    co_await context_.runtime.sleep_for(context_.config.lease_duration);
  }
}

}  // namespace gyrefs::manager
