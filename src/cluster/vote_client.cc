#include "cluster/vote_client.h"

#include "block/disk_peer.h"

namespace gyrefs::cluster {

struct VoteClient::Round {
  struct Count {
    void add(Voters voters) {
      for (size_t index = 0; index < counts.size(); ++index) counts[index] += voters[index] ? 1 : 0;
    }
    size_t get_minimum() const { return std::min(counts[0], counts[1]); }

    std::array<size_t, 2> counts{};
  };

  size_t pending_count = 0;
  Count replies;
  Count available_votes;
  Count certain_votes;
  Duration retry_delay = Duration::max();
  Condition changed;
};

VoteClient::VoteClient(const Environment& environment, rpc::RpcClient& rpc, CandidateId candidate)
    : environment_(environment),
      rpc_(rpc),
      candidate_(candidate),
      timing_(environment.config),
      placement_(environment.config) {}

Task<VoteTally> VoteClient::collect_votes(proto::LeaderVoteRequest::Action action, const DiskTable* disks) {
  Runtime& runtime = environment_.runtime;
  const TimePoint start_time = runtime.get_time();
  proto::LeaderVoteRequest request;
  request.set_action(action);
  request.set_candidate(candidate_);
  request.set_sequence(++sequence_);
  Round round;
  TaskGroup group(runtime);
  const DiskTable& table = disks != nullptr ? *disks : environment_.disk_directory.get_table();
  const auto is_configured = [this](const DiskEntry& entry) {
    return std::ranges::count(environment_.config.block_servers, entry.address, &BlockServerConfig::address) >
           0;
  };
  if (!table.entries.empty() && std::ranges::none_of(table.entries, is_configured)) {
    for (const ManagerConfig& manager : environment_.config.managers)
      request.add_manager_addresses(manager.address.to_string());
  }
  const PlacementGroup& replicas = placement_.get_group(
      table, placement_.get_set(table, kClusterRecordKey.space, kClusterRecordKey.owner));
  const auto ask_disk = [&](DiskId disk, Voters voters) {
    ++round.pending_count;
    group.spawn(ask_replica(block::get_disk_peer(environment_.config, table, disk), voters, request, round));
  };
  for (uint32_t slot = 0; slot < replicas.slots.size(); ++slot) {
    if (replicas.move && replicas.move->slot == slot && GYREFS_GUARD(joint_votes)) {
      ask_disk(replicas.move->source, {true, false});
      ask_disk(replicas.move->target, {false, true});
    } else {
      ask_disk(replicas.slots[slot].disk, {true, true});
    }
  }

  const size_t majority = replicas.slots.size() / 2 + 1;
  const Round::Count& usable_votes =
      action == proto::LeaderVoteRequest::ACQUIRE ? round.available_votes : round.replies;
  TimePoint deadline = start_time + timing_.leader.duration / 2;
  while (round.certain_votes.get_minimum() < majority && round.pending_count > 0) {
    // With a usable tally, a silent replica is not worth the whole timeout.
    if (usable_votes.get_minimum() >= majority)
      deadline = std::min(deadline, runtime.get_time() + timing_.retry_interval);
    if (!co_await round.changed.wait_until(deadline)) break;
  }
  const bool has_quorum = round.replies.get_minimum() >= majority;
  const bool has_retry_delay = has_quorum && round.retry_delay != Duration::max();
  co_return VoteTally{
      .has_quorum = has_quorum,
      .has_majority = round.available_votes.get_minimum() >= majority,
      .is_certain = round.certain_votes.get_minimum() >= majority,
      .lease_end = start_time + timing_.leader.duration,
      .retry_time = runtime.get_time() + (has_retry_delay ? round.retry_delay : timing_.retry_interval)};
}

Task<> VoteClient::ask_replica(rpc::Peer replica, Voters voters, const proto::LeaderVoteRequest& request,
                               Round& round) {
  const Result<proto::LeaderVoteReply> reply = co_await rpc_.call<proto::LeaderVoteReply>(replica, request);
  --round.pending_count;
  round.changed.notify_all();
  if (!reply.ok()) co_return;
  // The record decides between different ids.
  if (reply->has_instance_id())
    environment_.disk_directory.adopt_instance_id(reply->instance_id()).IgnoreError();
  round.replies.add(voters);
  if (reply->is_available()) round.available_votes.add(voters);
  if (reply->is_available() && reply->is_certain()) {
    round.certain_votes.add(voters);
  } else {
    const Duration delay =
        std::clamp(Duration(reply->remaining_time()), Duration::zero(), timing_.leader.duration);
    round.retry_delay = std::min(round.retry_delay, delay);
  }
}

}  // namespace gyrefs::cluster
