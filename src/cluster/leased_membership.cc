// The member's side of the lease protocol: the implementation of Membership and join_cluster.

#include <set>

#include "base/timeouts.h"
#include "base/version.h"
#include "block/lease.h"
#include "cluster/disk_changes.h"
#include "cluster/leader_client.h"
#include "cluster/membership.h"
#include "cluster/peer_monitor.h"
#include "cluster/view_codec.h"

namespace gyrefs::cluster {
namespace {

// The connections to the managers. They are separate from the member's RpcClient, so that its calls cannot
// delay a renewal.
struct LeaderChannel {
  explicit LeaderChannel(const Environment& environment)
      : rpc(environment, kNoIncarnation), client(environment, rpc) {
    rpc.raise_priority();
  }

  rpc::RpcClient rpc;
  LeaderClient client;
};

class LeasedMembership final : public Membership {
 public:
  LeasedMembership(const Environment& environment, rpc::RpcServer& server,
                   std::unique_ptr<LeaderChannel> leader, Incarnation incarnation, const Member& member,
                   ClusterView view)
      : Membership(environment.runtime),
        environment_(environment),
        server_(server),
        leader_(std::move(leader)),
        incarnation_(incarnation),
        join_id_(member.join_id),
        session_id_(member.session_id),
        period_(member.role == MemberRole::kManager ? LeaseTiming(environment.config).leader
                                                    : LeaseTiming(environment.config).node),
        margin_(member.role == MemberRole::kManager ? 0ns : LeaseTiming(environment.config).cache_margin),
        view_(std::move(view)),
        history_(get_view_history()),
        lease_(environment.runtime),
        rpc_(environment, incarnation),
        peers_(std::in_place, environment, server, rpc_, view_, incarnation) {
    server_.set_incarnation(
        incarnation, [this](Incarnation caller) { return view_.get_state(caller) != MemberState::kActive; });
    server_.set_history(&history_);
    rpc_.set_history(&history_);
    adopt_disks();
    restart_renewals();
  }

  ~LeasedMembership() override { withdraw_incarnation(); }

  Incarnation get_incarnation() const override { return incarnation_; }
  uint64_t get_join_id() const override { return join_id_; }
  StampId get_stamp_id() const override { return history_.get_id(); }
  uint64_t get_session_id() const override { return session_id_; }
  rpc::RpcClient& get_rpc_client() override { return rpc_; }
  const ClusterView& get_view() const override { return view_; }
  Condition& get_view_condition() override { return view_changed_; }

  void set_lease_listener(LeaseListener* listener) override {
    listener_ = listener;
    listener_tasks_.emplace(environment_.tasks);
    if (listener != nullptr) {
      listener_tasks_->spawn(watch_for_pauses());
      listener_tasks_->spawn(request_invalidation_times());
    }
    publish_invalidation_time();
    publish_lease();
  }

  bool has_lease() override { return !has_given_up_lease_ && lease_.get_remaining_time() > margin_; }

  TimePoint get_lease_end() const override { return lease_.get_granted_end(); }

  Task<> wait_for_lease() override {
    while (!has_lease()) co_await lease_changed_.wait();
  }

  Task<> wait_until_expelled() override { return expelled_.wait(); }

  void report_unreachable(Incarnation peer) override {
    if (peers_) peers_->report_unreachable(peer);
  }

  void report_stalled(Incarnation peer) override {
    if (stalled_peers_.size() >= PeerMonitor::kMaxPeerCount) return;
    stalled_peers_.insert(peer);
  }

  Task<> finish_resumption(bool has_resumed) override {
    const auto is_finished = [this] {
      return view_.list_session_members(session_id_) == std::vector{incarnation_};
    };
    if (is_finished()) co_return;
    has_resumed_ = has_resumed;
    if (!has_given_up_lease_) restart_renewals();
    while (!is_finished()) co_await view_changed_.wait();
    has_resumed_.reset();
  }

  Task<> leave() override {
    if (!is_leaving_ && !expelled_.is_set()) {
      is_leaving_ = true;
      has_given_up_lease_ = true;
      restart_renewals();
    }
    co_await expelled_.wait_until(environment_.runtime.get_time() +
                                  LeaseTiming(environment_.config).base_period / 2);
  }

  Task<> wait_for_first_renewal() {
    while (!has_lease() && !expelled_.is_set()) co_await lease_changed_.wait();
  }

 private:
  const TermHistory& get_view_history() const { return view_.stamp; }

  // Abandons the pending long poll, if any.
  void restart_renewals() {
    renewal_tasks_.emplace(environment_.tasks);
    renewal_tasks_->spawn(renew_until_expelled());
  }

  void publish_lease() {
    if (listener_ != nullptr && !has_given_up_lease_) listener_->set_lease_end(lease_.get_end() - margin_);
    lease_changed_.notify_all();
  }

  // Until the view shows the last request, the leader may still commit any earlier one.
  void publish_invalidation_time() {
    const Member* const member = view_.find_active_member(incarnation_);
    const bool is_committed = member != nullptr && member->invalidation_time == invalidation_time_;
    granted_invalidation_time_ = is_committed || !GYREFS_GUARD(invalidation_time_commit)
                                     ? invalidation_time_.duration
                                     : std::min(granted_invalidation_time_, invalidation_time_.duration);
    if (listener_ != nullptr) listener_->set_granted_invalidation_time(granted_invalidation_time_);
  }

  Task<> request_invalidation_times() {
    while (true) {
      const Duration time = co_await listener_->wait_for_invalidation_time(invalidation_time_.duration);
      const bool has_risen = time > invalidation_time_.duration;
      invalidation_time_ = {time, invalidation_time_.version + 1};
      publish_invalidation_time();
      // The listener may wait for the grant, and the pending long poll would delay the request. Its reply
      // extends the lease, so it is abandoned only while the lease is fresh.
      if (has_risen && has_lease() && lease_.get_remaining_time() > period_.duration / 2) restart_renewals();
    }
  }

  // No event announces that the machine has been paused.
  Task<> watch_for_pauses() {
    while (true) {
      const TimePoint start_time = environment_.runtime.get_time();
      co_await environment_.runtime.sleep_for(margin_ / 4);
      if (environment_.runtime.get_uncounted_time(start_time) > 0ns) publish_lease();
    }
  }

  // The next renewal lets the leader expel this member at once.
  Task<> give_up_lease() {
    has_given_up_lease_ = true;
    if (listener_ != nullptr) co_await listener_->end_lease();
  }

  void withdraw_incarnation() {
    if (server_.get_incarnation() != incarnation_) return;
    server_.set_incarnation(kNoIncarnation, [](Incarnation) { return true; });
    server_.set_history(nullptr);
  }

  proto::RenewMemberLeaseRequest make_renewal() {
    proto::RenewMemberLeaseRequest request;
    request.set_incarnation(incarnation_);
    request.set_join_id(join_id_);
    request.set_view_epoch(view_.epoch);
    *request.mutable_stamp_id() = block::encode_stamp_id(history_.get_id());
    request.set_has_given_up_lease(has_given_up_lease_);
    request.set_is_leaving(is_leaving_);
    if (has_resumed_) request.set_has_resumed(*has_resumed_);
    request.set_program_version(get_program_version());
    request.set_max_wait_time(period_.get_max_wait_time(lease_.get_remaining_time()).count());
    for (const Incarnation peer : peers_->get_unreachable_peers()) request.add_unreachable_peers(peer);
    for (const Incarnation peer : std::exchange(stalled_peers_, {})) request.add_stalled_peers(peer);
    request.set_problem(get_problem());
    request.set_invalidation_time(invalidation_time_.duration.count());
    request.set_invalidation_time_version(invalidation_time_.version);
    request.set_is_waiting_for_kernel(
        has_kernel_wait_since(environment_.runtime.get_time() - period_.renewal_interval / 2));
    return request;
  }

  void adopt_disks() {
    adopt_view_table(environment_, view_);
    environment_.disk_directory.set_unavailable_disks(view_.list_unavailable_disks());
  }

  void apply_deltas(const proto::RenewMemberLeaseReply& reply) {
    if (reply.deltas().empty()) return;
    for (const proto::ClusterViewDelta& delta : reply.deltas()) {
      const Status status = apply_view_delta(delta, view_);
      if (!status.ok()) environment_.logger.error("ignoring a view: {}", std::string(status.message()));
    }
    // The leader that ends this incarnation may have another history.
    if (!reply.is_expelled() && !reply.must_give_up_lease()) history_ = get_view_history();
    adopt_disks();
    publish_invalidation_time();
    view_changed_.notify_all();
    interrupt_member_calls();
  }

  Task<> renew_until_expelled() {
    while (true) {
      const auto [reply, send_time] = co_await leader_->client.call<proto::RenewMemberLeaseReply>(
          [this] { return make_renewal(); }, period_.renewal_interval);
      const Epoch previous_epoch = view_.epoch;
      apply_deltas(reply);
      if (reply.is_expelled()) break;
      if (reply.must_give_up_lease()) co_await give_up_lease();
      if (reply.lease_duration() > 0) {
        lease_.extend(send_time, send_time + std::min(Duration(reply.lease_duration()), period_.duration));
        publish_lease();
      }
      // A new view is acknowledged at once, because fencing waits for that.
      if (view_.epoch == previous_epoch) {
        co_await environment_.runtime.sleep_until(send_time + period_.renewal_interval / 8);
      }
    }
    if (!is_leaving_) {
      environment_.logger.warn("incarnation {} has {}", incarnation_,
                               view_.is_lapsed(incarnation_) ? "lapsed" : "been expelled");
    }
    co_await give_up_lease();
    // The process may join again before it destroys this object.
    withdraw_incarnation();
    peers_.reset();
    expelled_.set();
    lease_changed_.notify_all();
  }

  Environment environment_;
  rpc::RpcServer& server_;
  const std::unique_ptr<LeaderChannel> leader_;
  const Incarnation incarnation_;
  const uint64_t join_id_;
  const uint64_t session_id_;
  const LeasePeriod period_;
  const Duration margin_;
  LeaseListener* listener_ = nullptr;

  ClusterView view_;
  TermHistory history_;
  Condition view_changed_;
  block::Lease lease_;
  bool has_given_up_lease_ = false;
  bool is_leaving_ = false;
  // The last requested one.
  InvalidationTime invalidation_time_;
  Duration granted_invalidation_time_{};
  // Set during finish_resumption.
  std::optional<bool> has_resumed_;
  Condition lease_changed_;
  Event expelled_;
  std::set<Incarnation> stalled_peers_;

  rpc::RpcClient rpc_;
  // Empty after the expulsion.
  std::optional<PeerMonitor> peers_;
  const GaugeRegistration gauges_ = environment_.metrics.register_gauges([this](GaugeList& gauges) {
    gauges.add("lease_margin_seconds", has_lease() ? lease_.get_remaining_time() : 0ns);
  });
  std::optional<TaskGroup> renewal_tasks_;
  std::optional<TaskGroup> listener_tasks_;
};

}  // namespace

Task<std::unique_ptr<Membership>> join_cluster(Environment environment, rpc::RpcServer& server,
                                               std::string name, MemberRole role, uint64_t session_id) {
  auto leader = std::make_unique<LeaderChannel>(environment);
  const uint64_t join_id = environment.runtime.get_random_number();
  const Member member{
      .name = name.substr(0, kMaxMemberNameLength),
      .role = role,
      .address = server.get_address(),
      .join_id = join_id,
      .session_id = session_id != 0 ? session_id : join_id,
      .expulsion_timeout = role == MemberRole::kNode ? environment.config.expulsion_timeout : 0s};
  proto::JoinClusterRequest request;
  *request.mutable_member() = encode_member(kNoIncarnation, member);
  while (true) {
    const auto reply = co_await leader->client.call<proto::JoinClusterReply>([&request] { return request; });
    if (const Duration delay(reply.message.retry_delay()); delay > 0s) {
      environment.logger.warn(
          "the cluster manager delays the join by at least {} ms, because {}", delay / 1ms,
          reply.message.is_repair_running() ? "gyrefs fsck --repair is running"
          : reply.message.is_partitioned()  ? "most other nodes cannot reach " + member.address.to_string()
                                            : member.name + " has failed repeatedly");
      // A new cluster manager may admit the node earlier.
      co_await environment.runtime.sleep_for(std::min(delay, environment.config.lease_duration));
      continue;
    }
    // The manager has won an election while it held the request.
    if (reply.message.incarnation() == kNoIncarnation) continue;
    Result<ClusterView> view = decode_view(reply.message.view());
    if (!view.ok()) {
      environment.logger.error("ignoring a join reply: {}", std::string(view.status().message()));
      co_await environment.runtime.sleep_for(environment.config.lease_duration);
      continue;
    }
    auto membership = std::make_unique<LeasedMembership>(
        environment, server, std::move(leader), reply.message.incarnation(), member, *std::move(view));
    co_await membership->wait_for_first_renewal();
    environment.logger.info("joined the cluster as incarnation {}", membership->get_incarnation());
    co_return std::move(membership);
  }
}

}  // namespace gyrefs::cluster
