#pragma once

#include "cluster/cluster_view.h"
#include "cluster/disk_survey.h"
#include "proto/cluster.pb.h"
#include "rpc/rpc_server.h"

// A disk that lacks the cluster's current contents counts as down until it is admitted. So disks that were
// swapped by mistake cause an outage, which ends when the original ones return (docs/internals/damage.md).
namespace gyrefs::cluster {

// Answers the status requests and the repair while a block server waits. `config_index` is in
// Config::block_servers.
class WaitingDiskService {
 public:
  WaitingDiskService(const Environment& environment, rpc::RpcServer& server, size_t config_index);

  // Logs each new cause. Without a cause, the disk is reported as catching up, and no repair admits it.
  void set_cause(std::optional<proto::DiskWait::Cause> cause);
  // Returns once `gyrefs fsck --repair` has admitted the disk.
  Task<Status> wait_for_repair();
  // True once `gyrefs disk confirm` has reached this block server.
  bool is_confirmed() const { return is_confirmed_; }

 private:
  Task<Result<proto::BlockServerStatusReply>> handle_status(const proto::BlockServerStatusRequest& request,
                                                            rpc::CallContext& context);
  Task<Result<proto::AdmitDiskReply>> handle_admission(const proto::AdmitDiskRequest& request,
                                                       rpc::CallContext& context);
  Task<Result<proto::ConfirmDiskReply>> handle_confirmation(const proto::ConfirmDiskRequest& request,
                                                            rpc::CallContext& context);

  Environment environment_;
  const std::string& name_;
  const uint64_t wait_id_;
  std::optional<proto::DiskWait::Cause> cause_;
  bool is_confirmed_ = false;
  Event admitted_;
  const GaugeRegistration gauges_;
  rpc::RpcService service_;
};

// Returns once the leader has admitted the disk. Fails if the disk table does not list the block server.
Task<Status> request_admission_from_leader(Environment environment, size_t config_index);

// The leader's side.
class DiskAdmissionControl {
 public:
  explicit DiskAdmissionControl(const Environment& environment)
      : environment_(environment), rpc_(environment, kNoIncarnation), tasks_(environment.tasks) {}

  // `is_rebuilt` returns true once a disk has started since the given boot id, and has all its shards. It may
  // be empty.
  void set_rebuilt_disk_predicate(std::function<bool(DiskId, uint64_t)> is_rebuilt) {
    is_rebuilt_ = std::move(is_rebuilt);
  }
  // `is_unused` returns true if a disk is known to hold no shard. It may be empty.
  void set_unused_disk_predicate(DiskSurvey::DiskPredicate is_unused) { is_unused_ = std::move(is_unused); }
  // Admits the disk if at most fault_tolerance failure groups have failed, including its own.
  Task<Result<proto::RequestDiskAdmissionReply>> handle_request(ClusterView view,
                                                                proto::RequestDiskAdmissionRequest request);

 private:
  Task<> wait_for_rebuild(DiskId disk, uint64_t previous_boot_id);
  bool has_contents(const DiskTable& table, DiskId disk) const;
  // `survey` has the block servers' own reports, which show a failure earlier than `view`. It may be nullptr.
  std::set<std::string> find_blocking_groups(const ClusterView& view, DiskId applicant,
                                             const DiskSurvey* survey) const;

  Environment environment_;
  rpc::RpcClient rpc_;
  DiskSurvey::DiskPredicate is_unused_;
  // The failed groups in the last logged refusal of each disk.
  std::map<DiskId, std::set<std::string>> logged_refusals_;
  std::function<bool(DiskId, uint64_t)> is_rebuilt_;
  // The admitted disks that still lack shards. They count as failed, except during a repair.
  std::set<DiskId> unrebuilt_disks_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::cluster
