#pragma once

#include "block/server/block_server.h"
#include "cluster/disk_admission.h"
#include "cluster/stamp_registry.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace gyrefs::cluster {

// A block server's side of the stamp comparison (docs/internals/disk-stamps.md). It reports the stamp of its
// disk to every manager, except while the disk's lease is renewed.
class StampReporter {
 public:
  // `config_index` is in Config::block_servers.
  StampReporter(const Environment& environment, rpc::RpcClient& rpc, size_t config_index)
      : environment_(environment),
        timing_(environment.config),
        rpc_(rpc),
        config_index_(config_index),
        verdicts_(environment.config.managers.size()),
        tasks_(environment.tasks) {}

  // Reports a blank disk, and returns once the leader or a repair has admitted it.
  Task<Status> wait_as_blank_disk(rpc::RpcServer& server);
  // Reports the stamp of `block_server`, which must outlive this object, from now on. Returns once that
  // server may start: with false if its disk is current, and with true if it is outdated and has been
  // admitted.
  Task<Result<bool>> wait_until_cleared(rpc::RpcServer& server, block::BlockServer& block_server);
  // Returns the cause once the leader has refused the disk. The process must then exit.
  Task<Status> wait_for_refusal();

 private:
  void start_reports();
  proto::ReportStampRequest make_report() const;
  Task<> run_reports(size_t manager_index);
  void record_reply(size_t manager_index, const proto::ReportStampReply& reply);
  Status check_leader_reply(const proto::ReportStampReply& reply) const;
  // Returns the leader's verdict, or else the highest one of the other managers.
  StampVerdict get_verdict() const;
  // Returns once the disk is current, or the leader has admitted it.
  Task<Status> follow_verdicts(WaitingDiskService& service);

  Environment environment_;
  const LeaseTiming timing_;
  rpc::RpcClient& rpc_;
  const size_t config_index_;
  block::BlockServer* block_server_ = nullptr;
  proto::ReportStampRequest::State state_ = proto::ReportStampRequest::WAITING;
  // Indexed like Config::managers: the verdict of the last reply, or PENDING after a failed call.
  std::vector<StampVerdict> verdicts_;
  // CURRENT or OUTDATED, which no other manager can change.
  std::optional<StampVerdict> leader_verdict_;
  // The verdict OUTDATED outlasts the block server whose stamp has proven it.
  bool is_proven_outdated_ = false;
  bool is_confirmed_ = false;
  Status refusal_;
  Condition reply_received_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::cluster
