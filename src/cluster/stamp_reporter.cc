#include "cluster/stamp_reporter.h"

#include "base/guard.h"
#include "cluster/disk_changes.h"
#include "cluster/view_codec.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace gyrefs::cluster {
namespace {

std::optional<proto::DiskWait::Cause> get_wait_cause(StampVerdict verdict) {
  switch (verdict) {
    case proto::ReportStampReply::UNCONFIRMED:
      return proto::DiskWait::UNCONFIRMED;
    case proto::ReportStampReply::OUTDATED:
      return proto::DiskWait::OUTDATED;
    case proto::ReportStampReply::DIVERGED:
      return proto::DiskWait::DIVERGED;
    default:
      return std::nullopt;
  }
}

}  // namespace

void StampReporter::start_reports() {
  if (!tasks_.is_empty()) return;
  for (size_t index = 0; index < verdicts_.size(); ++index) tasks_.spawn(run_reports(index));
}

Task<Status> StampReporter::wait_as_blank_disk(rpc::RpcServer& server) {
  state_ = proto::ReportStampRequest::BLANK;
  start_reports();
  WaitingDiskService service(environment_, server, config_index_);
  service.set_cause(proto::DiskWait::BLANK);
  co_return co_await run_until_first(environment_.runtime, service.wait_for_repair(),
                                     request_admission_from_leader(environment_, config_index_));
}

Task<Result<bool>> StampReporter::wait_until_cleared(rpc::RpcServer& server,
                                                     block::BlockServer& block_server) {
  block_server_ = &block_server;
  start_reports();
  if (state_ == proto::ReportStampRequest::BLANK) {
    state_ = proto::ReportStampRequest::ADMITTED;
    co_return false;
  }
  WaitingDiskService service(environment_, server, config_index_);
  CO_RETURN_IF_ERROR(
      co_await run_until_first(environment_.runtime, service.wait_for_repair(), follow_verdicts(service)));
  const StampVerdict verdict = get_verdict();
  state_ = verdict == proto::ReportStampReply::CURRENT ? proto::ReportStampRequest::STARTED
                                                       : proto::ReportStampRequest::ADMITTED;
  co_return verdict == proto::ReportStampReply::OUTDATED;
}

Task<Status> StampReporter::follow_verdicts(WaitingDiskService& service) {
  const TimePoint warning_time = environment_.runtime.get_time() + 2 * timing_.base_period;
  for (bool has_warned = false; get_verdict() != proto::ReportStampReply::CURRENT;) {
    service.set_cause(get_wait_cause(get_verdict()));
    is_confirmed_ = service.is_confirmed();
    if (leader_verdict_) co_return co_await request_admission_from_leader(environment_, config_index_);
    if (get_verdict() == proto::ReportStampReply::PENDING &&
        environment_.runtime.get_time() >= warning_time && !std::exchange(has_warned, true))
      environment_.logger.warn("waiting for a manager to confirm that the disk is current");
    co_await reply_received_.wait();
  }
  co_return Status();
}

Task<Status> StampReporter::wait_for_refusal() {
  while (refusal_.ok()) co_await reply_received_.wait();
  co_return refusal_;
}

StampVerdict StampReporter::get_verdict() const {
  const StampVerdict verdict = leader_verdict_ ? *leader_verdict_ : std::ranges::max(verdicts_);
  return is_proven_outdated_ ? std::max(verdict, proto::ReportStampReply::OUTDATED) : verdict;
}

proto::ReportStampRequest StampReporter::make_report() const {
  const BlockServerConfig& server = environment_.config.block_servers[config_index_];
  proto::ReportStampRequest request;
  *request.mutable_server() = encode_disk_entry(make_disk_entry(server));
  request.set_state(state_);
  request.set_is_confirmed(is_confirmed_);
  if (const auto instance_id = environment_.disk_directory.get_instance_id())
    request.set_instance_id(*instance_id);
  const std::optional<DiskId> disk = server.is_initial()
                                         ? std::optional<DiskId>(config_index_)
                                         : environment_.disk_directory.get_table().find_disk(server.name);
  if (disk) request.set_disk(*disk);
  if (block_server_ == nullptr) return request;
  if (block_server_->has_had_lease()) request.set_state(proto::ReportStampRequest::LEASED);
  request.set_fence_epoch(block_server_->get_fence_epoch());
  request.set_has_outdated_verdict(block_server_->has_outdated_verdict());
  *request.mutable_stamp() = block::encode_stamp(block_server_->get_stamp());
  return request;
}

Task<> StampReporter::run_reports(size_t manager_index) {
  Runtime& runtime = environment_.runtime;
  const rpc::Peer manager{environment_.config.managers[manager_index].address};
  const Duration interval = get_stamp_report_interval(timing_);
  Backoff backoff(runtime, {interval / 5, interval});
  // A manager would compare the stamp from before the first lease with the later ones of other disks.
  for (bool has_reported_lease = false;;) {
    const Duration renewal_margin =
        block_server_ == nullptr ? 0s : block_server_->get_remaining_lease_time() - timing_.disk.duration / 2;
    if (renewal_margin > 0s && has_reported_lease) {
      co_await runtime.sleep_for(std::max(renewal_margin, interval));
      continue;
    }
    const TimePoint send_time = runtime.get_time();
    const proto::ReportStampRequest request = make_report();
    const auto reply = co_await rpc_.call<proto::ReportStampReply>(manager, request);
    has_reported_lease = request.state() == proto::ReportStampRequest::LEASED;
    // The verdict on an earlier stamp is obsolete.
    if (request.state() != proto::ReportStampRequest::BLANK &&
        request.fence_epoch() == block_server_->get_fence_epoch())
      record_reply(manager_index, reply.value_or(proto::ReportStampReply()));
    co_await runtime.sleep_until(send_time + (reply.ok() ? interval : backoff.take_delay()));
  }
}

void StampReporter::record_reply(size_t manager_index, const proto::ReportStampReply& reply) {
  verdicts_[manager_index] = reply.verdict();
  // A disk without a stamp may have been formatted for a new cluster, and compared with a disk of the old
  // one.
  is_proven_outdated_ |= reply.verdict() == proto::ReportStampReply::OUTDATED &&
                         !block_server_->get_stamp().is_empty() && GYREFS_GUARD(lasting_verdict);
  if (reply.must_store_verdict() && is_proven_outdated_ && state_ == proto::ReportStampRequest::WAITING &&
      !block_server_->has_outdated_verdict())
    tasks_.spawn(block_server_->store_outdated_verdict());
  if (reply.is_leader()) {
    refusal_.Update(check_leader_reply(reply));
    if (refusal_.ok() && reply.verdict() != proto::ReportStampReply::DIVERGED)
      leader_verdict_ = reply.verdict();
    if (!refusal_.ok()) verdicts_[manager_index] = proto::ReportStampReply::FOREIGN;
  }
  reply_received_.notify_all();
}

Status StampReporter::check_leader_reply(const proto::ReportStampReply& reply) const {
  if (reply.has_disk_table()) {
    ASSIGN_OR_RETURN(const DiskTable table, decode_disk_table(reply.disk_table()));
    RETURN_IF_ERROR(environment_.disk_directory.adopt_instance_id(table.instance_id));
    RETURN_IF_ERROR(identify_disk(table, make_disk_entry(environment_.config.block_servers[config_index_])));
  }
  if (reply.verdict() != proto::ReportStampReply::FOREIGN) return {};
  return make_error(
      EXDEV,
      "the disk belongs to another cluster of the same name: it has no stamp of the running cluster, as "
      "after "
      "`gyrefs format --force`, or on an image from before disk format 5. Keep its contents, which may be "
      "the "
      "only copy of the files, and start the block server on its current disk or on a zeroed one");
}

}  // namespace gyrefs::cluster
