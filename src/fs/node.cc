#include "fs/node.h"

#include <absl/cleanup/cleanup.h>

#include "base/invariant.h"
#include "base/timeouts.h"
#include "cluster/cluster_admin.h"
#include "fs/disk_link_wait.h"
#include "fs/node_instance.h"
#include "runtime/backoff.h"

namespace gyrefs::fs {
namespace {

struct Completion {
  Event ended;
  bool is_finished = false;
};

// Signals the end of a coroutine that holds it, also if that is cancelled before it starts.
struct SignalEnd {
  void operator()(Completion* pointer) const { pointer->ended.set(); }
  std::shared_ptr<Completion> owner;
};

Task<> run_to_completion(Task<> task, std::unique_ptr<Completion, SignalEnd> completion) {
  co_await task;
  completion->is_finished = true;
}

}  // namespace

Node::Node(const Environment& environment, rpc::RpcServer& server, std::string name, cluster::MemberRole role,
           Service service)
    : environment_(environment),
      server_(server),
      name_(std::move(name)),
      role_(role),
      service_(std::move(service)),
      tasks_(environment.tasks) {
  for (const char* counter : {"write_count", "token_request_count", "revoke_count", "flush_count",
                              "metanode_batch_count", "disk_write_bytes", "expulsion_count"}) {
    environment.metrics.get_counter(counter);
  }
  tasks_.spawn(run_incarnations());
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

Task<> Node::shut_down() {
  is_shut_down_ = true;
  instance_changed_.notify_all();
  // Recovery finishes what a handover that times out has left.
  if (instance_ != nullptr) {
    co_await run_in_instance(instance_->hand_over(), environment_.runtime.get_time() +
                                                         LeaseTiming(environment_.config).base_period / 2);
  }
  if (instance_ != nullptr)
    co_await run_in_instance(instance_->get_context().membership.leave(), TimePoint::max());
  tasks_.cancel();
}

Task<> Node::run_incarnations() {
  while (!is_shut_down_) {
    std::vector<DiskId> blocking_disks;
    {
      TaskGroup tasks(&tasks_);
      const Environment environment = environment_.with_tasks(tasks);
      const auto membership = co_await cluster::join_cluster(environment, server_, name_, role_);
      const auto instance = std::make_unique<NodeInstance>(environment, *membership, server_);
      const absl::Cleanup end_incarnation = [&] {
        last_request_lease_end_ =
            std::max(last_request_lease_end_, instance->get_context().request_leases.get_last_lease_end());
        instance_ = nullptr;
        tasks.cancel();
      };
      instance_ = instance.get();
      set_kernel_cache_listener(listener_);
      set_lease_listener(lease_listener_);
      set_problem(problem_);
      instance_changed_.notify_all();
      if (service_) tasks.spawn(service_(*instance));
      co_await membership->wait_until_expelled();
      if (is_shut_down_) co_await environment.runtime.sleep_until(TimePoint::max());
      environment.logger.warn("incarnation {} was expelled; rejoining", membership->get_incarnation());
      blocking_disks = instance->get_blocking_disks();
      const auto is_dirty = [](const InodeReference& inode) { return !inode->dirty.is_empty(); };
      if (GYREFS_GUARD(expelled_write_replay) &&
          std::ranges::any_of(instance->get_inodes().get_all(), is_dirty)) {
        ++pending_replay_count_;
        tasks_.spawn(watch_write_replay(membership->get_incarnation()));
      }
    }
    environment_.count_event("expulsion_count");
    if (listener_ != nullptr) listener_->end_incarnation();
    if (role_ == cluster::MemberRole::kNode)
      co_await wait_for_disk_links(environment_, std::move(blocking_disks));
  }
}

Task<bool> Node::wait_for_instance(TimePoint deadline) {
  while (instance_ == nullptr && !is_shut_down_) {
    if (!co_await instance_changed_.wait_until(deadline)) co_return false;
  }
  co_return !is_shut_down_;
}

Task<bool> Node::run_in_instance(Task<> task, TimePoint deadline) {
  const auto completion = std::make_shared<Completion>();
  task.set_call_deadline(deadline);
  instance_->get_context().tasks->spawn(run_to_completion(std::move(task), {completion.get(), {completion}}));
  co_await completion->ended.wait_until(deadline);
  co_return completion->is_finished;
}

Task<> Node::wait_for_pending_changes(TimePoint deadline) {
  // A metanode may not know of the expulsion yet.
  if (GYREFS_GUARD(expelled_request_lease))
    co_await environment_.runtime.sleep_until(std::min(deadline, last_request_lease_end_));
  // A logged write whose report was lost appears with the replay.
  while (pending_replay_count_ > 0 || (is_shut_down_ && GYREFS_GUARD(interrupted_change))) {
    if (!co_await instance_changed_.wait_until(deadline)) break;
  }
}

// Asks the leader, because the admission of the next incarnation may be delayed.
Task<> Node::watch_write_replay(Incarnation incarnation) {
  co_await cluster::wait_for_recovery(environment_, std::vector(1, incarnation));
  --pending_replay_count_;
  instance_changed_.notify_all();
}

FileSystem& Node::get_file_system() { return *instance_; }

Task<> Node::confirm_lease() {
  cluster::Membership& membership = instance_->get_context().membership;
  const TimePoint answer_time = environment_.runtime.get_time();
  if (GYREFS_GUARD(node_lease)) co_await membership.wait_for_lease();
  GYREFS_CHECK_INVARIANT(I7, answer_time < membership.get_lease_end());
}

}  // namespace gyrefs::fs
