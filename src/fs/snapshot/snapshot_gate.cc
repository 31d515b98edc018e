#include "fs/snapshot/snapshot_gate.h"

#include "fs/client/flusher.h"
#include "fs/snapshot/snapshot_browser.h"
#include "runtime/combinators.h"

namespace gyrefs::fs {
namespace {

Status make_open_gate_error() { return make_error(ETIMEDOUT, "its gate has opened before the snapshot"); }

}  // namespace

SnapshotGate::SnapshotGate(const NodeContext& context, rpc::RpcServer& server, Flusher& flusher)
    : context_(context), flusher_(flusher), service_(context, server), tasks_(context.tasks) {
  service_.add_method(this, &SnapshotGate::handle_round);
  for (const char* counter : {"stored_version_count", "purged_version_count"})
    context.metrics.get_counter(counter);
}

Task<bool> SnapshotGate::wait_until_closed() {
  while (closure_ == nullptr || closure_->is_open) co_await closed_.wait();
  co_return true;
}

Task<Result<proto::SnapshotRoundReply>> SnapshotGate::handle_round(const proto::SnapshotRoundRequest& request,
                                                                   rpc::CallContext&) {
  co_await context_.membership.wait_for_epoch(request.epoch());
  if (request.action() == proto::SnapshotRoundRequest::CLOSE) {
    CO_RETURN_IF_ERROR(co_await close_gate(request.attempt(), Duration(request.gate_timeout())));
  } else if (request.action() == proto::SnapshotRoundRequest::OPEN) {
    CO_RETURN_IF_ERROR(open_gate(request.attempt()));
  } else if (request.action() == proto::SnapshotRoundRequest::FLUSH) {
    co_await flusher_.flush_all();
  } else {
    context_.snapshot_browser.forget_deleted_snapshots();
  }
  co_return proto::SnapshotRoundReply();
}

Task<Status> SnapshotGate::close_gate(Epoch attempt, Duration timeout) {
  if (attempt > attempt_) {
    open_gate(attempt).IgnoreError();
    closure_ = std::make_shared<Closure>();
    tasks_.spawn(run_closure(closure_, timeout));
    closed_.notify_all();
  }
  if (attempt < attempt_ || closure_ == nullptr) co_return make_open_gate_error();
  const std::shared_ptr<Closure> closure = closure_;
  co_await closure->is_settled.wait();
  co_return closure->is_flushed ? Status() : make_open_gate_error();
}

Status SnapshotGate::open_gate(Epoch attempt) {
  if (attempt < attempt_) return make_open_gate_error();
  const bool is_same_attempt = std::exchange(attempt_, attempt) == attempt;
  const std::shared_ptr<Closure> closure = std::exchange(closure_, nullptr);
  if (closure == nullptr) return make_open_gate_error();
  closure->open_requested.set();
  return is_same_attempt && !(closure->is_open && GYREFS_GUARD(snapshot_gate_timeout))
             ? Status()
             : make_open_gate_error();
}

Task<> SnapshotGate::run_closure(std::shared_ptr<Closure> closure, Duration timeout) {
  const TimePoint start_time = context_.runtime.get_time();
  co_await run_until_first(context_.runtime, wait_for_open_request(*closure, timeout),
                           hold_gate_closed(*closure));
  closure->is_settled.set();
  context_.metrics.get_histogram("snapshot_pause").record(context_.runtime.get_time() - start_time);
}

// Ends only by cancellation, which opens the gate.
Task<bool> SnapshotGate::hold_gate_closed(Closure& closure) {
  Pass all_passes;
  if (GYREFS_GUARD(snapshot_drain)) all_passes = co_await passes_.acquire(kPassCount);
  // A flush must not be cancelled between the commit of its batch and the retirement of its records.
  const auto flushed = std::make_shared<Event>();
  if (GYREFS_GUARD(snapshot_flush)) {
    tasks_.spawn(set_event_after(flusher_.flush_all(), flushed));
    co_await flushed->wait();
  }
  closure.is_flushed = true;
  closure.is_settled.set();
  co_await context_.runtime.sleep_until(TimePoint::max());
  co_return true;
}

Task<bool> SnapshotGate::wait_for_open_request(Closure& closure, Duration timeout) {
  const bool is_requested = co_await closure.open_requested.wait_until(context_.runtime.get_time() + timeout);
  closure.is_open = true;
  co_return is_requested;
}

}  // namespace gyrefs::fs
