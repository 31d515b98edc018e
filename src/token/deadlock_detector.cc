#include "token/deadlock_detector.h"

#include <absl/cleanup/cleanup.h>

#include "base/guard.h"

namespace gyrefs::token {
namespace {

constexpr Duration kMinDeadlockProbeInterval = 500ms;
constexpr Duration kMaxDeadlockProbeInterval = 4s;
// Bounds the history of one wait. Its loss only repeats a probe.
constexpr size_t kMaxProbeHistorySize = 4096;

auto get_wait_order(const DeadlockProbe& probe) {
  return std::tuple(probe.start_time, probe.initiator, probe.wait_id);
}

}  // namespace

// Probes are repeated, because a failover loses them, and a grant to another thread can close a cycle.
Task<> DeadlockDetector::wait_for_deadlock(uint64_t process_key, TokenMessage request) {
  Wait wait;
  wait.request = std::move(request);
  wait.probe = {
      .initiator = incarnation_, .wait_id = next_wait_id_++, .start_time = runtime_.get_wall_time()};
  const absl::Cleanup end_wait = [waits = waits_, entry = waits_->emplace(process_key, &wait)] {
    waits->erase(entry);
  };
  if (interrupted_process_keys_.erase(process_key) > 0) start_round(wait);
  for (Duration interval = kMinDeadlockProbeInterval;
       !co_await wait.deadlocked.wait_until(runtime_.get_time() + interval);
       interval = std::min(2 * interval, kMaxDeadlockProbeInterval)) {
    if (has_locks_(process_key)) start_round(wait);
  }
}

void DeadlockDetector::record_interruption(uint64_t process_key) {
  if (process_key == 0 || !has_locks_(process_key)) return;
  if (interrupted_process_keys_.size() > kMaxProbeHistorySize) interrupted_process_keys_.clear();
  interrupted_process_keys_.insert(process_key);
}

void DeadlockDetector::forward_probe(uint64_t process_key, const DeadlockProbe& probe) {
  for (auto [entry, end] = waits_->equal_range(process_key); entry != end; ++entry) {
    Wait& wait = *entry->second;
    if (get_wait_order(wait.probe) == get_wait_order(probe)) record_cycle(wait, probe);
    if (get_wait_order(wait.probe) > get_wait_order(probe) && probe.trigger_id != 0 &&
        probe.trigger_id != wait.probe.trigger_id && GYREFS_GUARD(triggered_deadlock_probe))
      start_round(wait, probe.trigger_id);
    if (get_wait_order(wait.probe) >= get_wait_order(probe)) continue;
    if (wait.forwarded_rounds.size() > kMaxProbeHistorySize) wait.forwarded_rounds.clear();
    uint64_t& forwarded_round = wait.forwarded_rounds[{probe.initiator, probe.wait_id}];
    if (probe.round <= forwarded_round) continue;
    forwarded_round = probe.round;
    send_probe(wait, probe);
  }
}

void DeadlockDetector::send_probe(const Wait& wait, DeadlockProbe probe) {
  probe.path_hash = mix_bits(mix_bits(probe.path_hash + incarnation_) + wait.probe.wait_id);
  TokenMessage message = wait.request;
  message.type = MessageType::kDeadlockProbe;
  message.probe = probe;
  shards_.send(std::move(message));
}

void DeadlockDetector::start_round(Wait& wait, uint64_t trigger_id) {
  ++wait.probe.round;
  wait.probe.has_seen_cycle = !wait.cycle_rounds.empty();
  wait.probe.trigger_id = trigger_id;
  send_probe(wait, wait.probe);
}

// One probe sees the edges of its path at different times. If a probe that starts after its return passes the
// same requests, they have all been waiting at once.
void DeadlockDetector::record_cycle(Wait& wait, const DeadlockProbe& probe) {
  if (wait.cycle_rounds.size() > kMaxProbeHistorySize) wait.cycle_rounds.clear();
  const auto entry = wait.cycle_rounds.try_emplace(probe.path_hash, wait.probe.round).first;
  if (probe.round > entry->second) {
    wait.deadlocked.set();
  } else if (probe.round == wait.probe.round) {
    start_round(wait);
  }
}

}  // namespace gyrefs::token
