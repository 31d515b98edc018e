#include "fs/node.h"

#include <absl/cleanup/cleanup.h>

#include "base/invariant.h"
#include "base/timeouts.h"
#include "cluster/cluster_admin.h"
#include "fs/disk_link_wait.h"
#include "fs/node_instance.h"
#include "runtime/backoff.h"

namespace gyrefs::fs {

Node::Node(const Environment& environment, rpc::RpcServer& server, std::string name, cluster::MemberRole role,
           Service service)
    : environment_(environment),
      server_(server),
      name_(std::move(name)),
      role_(role),
      service_(std::move(service)),
      tasks_(environment.tasks) {
  for (const char* counter :
       {"write_count", "token_request_count", "revoke_count", "flush_count", "metanode_batch_count",
        "disk_write_bytes", "expulsion_count", "lapse_count", "resumption_count"}) {
    environment.metrics.get_counter(counter);
  }
  tasks_.spawn(run_incarnations());
  if (role == cluster::MemberRole::kNode && environment.config.expulsion_timeout > 0s)
    tasks_.spawn(run_silence_clock());
}

void Node::set_kernel_cache_listener(KernelCacheListener* listener) {
  listener_ = listener;
  if (instance_ != nullptr) instance_->get_inodes().set_kernel_cache_listener(listener);
}

void Node::set_lease_listener(cluster::LeaseListener* listener) {
  lease_listener_ = listener;
  if (instance_ != nullptr) instance_->get_context().membership.set_lease_listener(listener);
}

void Node::set_problem(std::string problem) {
  problem_ = std::move(problem);
  if (instance_ != nullptr) instance_->get_context().membership.set_problem(problem_);
}

Incarnation Node::get_incarnation() const {
  return instance_ == nullptr ? kNoIncarnation : instance_->get_context().membership.get_incarnation();
}

uint64_t Node::get_join_id() const {
  return instance_ == nullptr ? 0 : instance_->get_context().membership.get_join_id();
}

Task<> Node::wait_until_ready() {
  const auto get_root = [](FileSystem& file_system) { return file_system.get_attributes(kRootInode); };
  Backoff backoff(environment_.runtime, kPeerRetry);
  while (!is_shut_down_ && !(co_await run(get_root)).ok()) co_await backoff.wait_for_retry();
}

void Node::record_access(InodeId inode) {
  if (instance_ != nullptr && environment_.config.updates_access_times)
    instance_->get_access_recorder().record_access(inode);
}

CacheExporter* Node::find_cache_exporter() const {
  return instance_ == nullptr ? nullptr : &instance_->get_cache_exporter();
}

Task<Status> Node::release_lock(token::FileLock lock, TimePoint deadline) {
  if (is_shut_down_ || deadline == TimePoint::max())
    co_return co_await call(deadline, &FileSystem::release_lock, lock);
  const auto status = std::make_shared<std::optional<Status>>();
  const auto release = [lock](FileSystem& file_system) { return file_system.release_lock(lock); };
  const auto pending =
      add_call([this, release, status] { return execute(release, *status); }, TimePoint::max());
  // This task keeps the call in calls_.
  tasks_.spawn([](std::shared_ptr<Call> kept) -> Task<> { co_await kept->ended.wait(); }(pending));
  co_await pending->ended.wait_until(deadline);
  co_return pending->is_finished ? status->value()
                                 : make_error(EIO, "the unlock timed out, or the node was expelled");
}

Task<> Node::shut_down() {
  is_shut_down_ = true;
  // Recovery finishes what a handover that times out has left.
  if (instance_ != nullptr) {
    const auto handover =
        add_call([this] { return instance_->hand_over(); },
                 environment_.runtime.get_time() + LeaseTiming(environment_.config).base_period / 2);
    co_await wait_for_call(*handover);
  }
  if (instance_ != nullptr) {
    const auto leave =
        add_call([this] { return instance_->get_context().membership.leave(); }, TimePoint::max());
    co_await wait_for_call(*leave);
  }
  tasks_.cancel();
  fail_calls();
  if (const auto lapse = std::exchange(lapse_, std::nullopt))
    co_await cluster::release_lease(environment_, lapse->holder);
}

Task<> Node::run_incarnations() {
  const absl::Cleanup end_calls = [this] { fail_calls(); };
  while (!is_shut_down_) {
    std::vector<DiskId> blocking_disks;
    {
      TaskGroup tasks(&tasks_);
      const Environment environment = environment_.with_tasks(tasks);
      const auto membership =
          co_await cluster::join_cluster(environment, server_, name_, role_, lapse_ ? lapse_->session_id : 0);
      const auto instance = std::make_unique<NodeInstance>(environment, *membership, server_, snapshot_ids_);
      const absl::Cleanup end_incarnation = [&] {
        last_request_lease_end_ =
            std::max(last_request_lease_end_, instance->get_context().request_leases.get_last_lease_end());
        instance_ = nullptr;
        tasks.cancel();
      };
      if (lapse_) {
        tasks.spawn(resume_session(*instance));
      } else {
        // If the reply to a join was lost, the session has a lapsed incarnation that has never run.
        if (GYREFS_GUARD(unknown_predecessor))
          tasks.spawn(membership->finish_resumption(/*has_resumed=*/false));
        start_serving(*instance);
      }
      co_await membership->wait_until_expelled();
      if (is_shut_down_) co_await environment.runtime.sleep_until(TimePoint::max());
      blocking_disks = instance->get_blocking_disks();
      const auto is_dirty = [](const InodeReference& inode) { return !inode->dirty.is_empty(); };
      if (GYREFS_GUARD(expelled_write_replay) &&
          std::ranges::any_of(instance->get_inodes().get_all(), is_dirty)) {
        ++pending_replay_count_;
        tasks_.spawn(watch_write_replay(membership->get_incarnation()));
      }
      record_end_of_incarnation(*instance);
    }
    if (listener_ != nullptr) listener_->end_incarnation();
    if (role_ == cluster::MemberRole::kNode)
      co_await wait_for_disk_links(environment_, std::move(blocking_disks));
  }
}

void Node::start_serving(NodeInstance& instance) {
  instance_ = &instance;
  if (session_ == kNoIncarnation) {
    session_ = get_incarnation();
    if (!instance.get_context().membership.get_view().stamp.descends_from(previous_stamp_id_)) {
      environment_.logger.warn(
          "the disks have another history than before the expulsion, so all descriptors fail");
      ++history_change_count_;
    }
  }
  silence_clock_.restart();
  set_kernel_cache_listener(listener_);
  set_lease_listener(lease_listener_);
  set_problem(problem_);
  if (service_) instance.get_context().tasks->spawn(service_(instance));
  for (Call& call : calls_) start_call(call);
}

std::shared_ptr<Node::Call> Node::add_call(std::function<Task<>()> execute, TimePoint deadline) {
  auto call = std::make_shared<Call>();
  call->execute = std::move(execute);
  call->deadline = deadline;
  calls_.push_back(*call);
  if (instance_ != nullptr) start_call(*call);
  return call;
}

void Node::start_call(Call& call) {
  call.has_started = true;
  instance_->get_context().tasks->spawn(run_call(call.shared_from_this()));
}

Task<> Node::run_call(std::shared_ptr<Call> call) {
  Task<> task = call->execute();
  task.set_call_deadline(call->deadline);
  task.set_context(&call->outcome);
  co_await task;
  call->is_finished = true;
  call->end();
}

Task<bool> Node::wait_for_call(Call& call) {
  const absl::Cleanup forget_call = [&] { call.unlink(); };
  co_await call.ended.wait_until(call.deadline);
  co_return call.is_finished;
}

Task<Status> Node::wait_for_result(Call& call) {
  if (co_await wait_for_call(call)) co_return Status();
  if (!call.has_started) co_return make_error(EIO, "the node is not a cluster member");
  co_await wait_for_pending_changes(call.deadline);
  co_return make_error(EIO, "the operation timed out, or the node was expelled");
}

void Node::fail_calls() {
  while (!calls_.empty()) calls_.front().end();
}

Task<> Node::wait_for_pending_changes(TimePoint deadline) {
  // A metanode may not know of the expulsion yet.
  if (GYREFS_GUARD(expelled_request_lease))
    co_await environment_.runtime.sleep_until(std::min(deadline, last_request_lease_end_));
  // A logged write whose report was lost appears with the replay.
  while (pending_replay_count_ > 0 || (is_shut_down_ && GYREFS_GUARD(interrupted_change))) {
    if (!co_await replay_finished_.wait_until(deadline)) break;
  }
}

// Asks the leader, because the admission of the next incarnation may be delayed.
Task<> Node::watch_write_replay(Incarnation incarnation) {
  co_await cluster::wait_for_recovery(environment_, std::vector(1, incarnation));
  --pending_replay_count_;
  replay_finished_.notify_all();
}

FileSystem& Node::get_file_system() { return *instance_; }

Task<> Node::confirm_lease() {
  cluster::Membership& membership = instance_->get_context().membership;
  const TimePoint answer_time = environment_.runtime.get_time();
  if (GYREFS_GUARD(node_lease)) co_await membership.wait_for_lease();
  GYREFS_CHECK_INVARIANT(I7, answer_time < membership.get_lease_end());
}

}  // namespace gyrefs::fs
