#include "cluster/vote_client.h"

#include "block/disk_peer.h"

namespace gyrefs::cluster {

struct VoteClient::Round {
  size_t finished_count = 0;
  size_t reply_count = 0;
  size_t available_count = 0;
  size_t certain_count = 0;
  Duration retry_delay = Duration::max();
  Condition changed;
};

VoteClient::VoteClient(const Environment& environment, rpc::RpcClient& rpc, CandidateId candidate)
    : environment_(environment),
      rpc_(rpc),
      candidate_(candidate),
      timing_(environment.config),
      replicas_(
          block::get_replica_set(environment.config, kClusterRecordKey.space, kClusterRecordKey.owner)) {}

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
  for (const DiskId disk : replicas_)
    group.spawn(ask_replica(block::get_disk_peer(environment_.config, table, disk), request, round));

  const size_t majority = replicas_.size() / 2 + 1;
  const size_t& usable_count =
      action == proto::LeaderVoteRequest::ACQUIRE ? round.available_count : round.reply_count;
  TimePoint deadline = start_time + timing_.leader.duration / 2;
  while (round.certain_count < majority && round.finished_count < replicas_.size()) {
    // With a usable tally, a silent replica is not worth the whole timeout.
    if (usable_count >= majority) deadline = std::min(deadline, runtime.get_time() + timing_.retry_interval);
    if (!co_await round.changed.wait_until(deadline)) break;
  }
  const bool has_quorum = round.reply_count >= majority;
  const bool has_retry_delay = has_quorum && round.retry_delay != Duration::max();
  co_return VoteTally{
      .has_quorum = has_quorum,
      .has_majority = round.available_count >= majority,
      .is_certain = round.certain_count >= majority,
      .lease_end = start_time + timing_.leader.duration,
      .retry_time = runtime.get_time() + (has_retry_delay ? round.retry_delay : timing_.retry_interval)};
}

Task<> VoteClient::ask_replica(rpc::Peer replica, const proto::LeaderVoteRequest& request, Round& round) {
  const Result<proto::LeaderVoteReply> reply = co_await rpc_.call<proto::LeaderVoteReply>(replica, request);
  ++round.finished_count;
  round.changed.notify_all();
  if (!reply.ok()) co_return;
  ++round.reply_count;
  if (reply->is_available()) ++round.available_count;
  if (reply->is_available() && reply->is_certain()) {
    ++round.certain_count;
  } else {
    const Duration delay =
        std::clamp(Duration(reply->remaining_time()), Duration::zero(), timing_.leader.duration);
    round.retry_delay = std::min(round.retry_delay, delay);
  }
}

}  // namespace gyrefs::cluster
