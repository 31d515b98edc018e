#pragma once

#include <set>

#include "proto/rpc.pb.h"
#include "rpc/rpc_client.h"

// The RPC layer keeps processes with different cluster settings apart. SettingsCheck determines which of them
// is wrong (docs/internals/membership.md, "Cluster settings").
namespace gyrefs::cluster {

// Returns an element of FetchSettingsReply::managers.
std::string describe_manager(const ManagerConfig& manager);

// Compares the cluster settings and the credentials of this process with those of the cluster. The cluster
// manager decides, or else the block servers of more than half of the failure groups. Only a manager asks
// that many in a large cluster. Every other process asks a sample, and adopts a manager's result.
//
// A refusal is EINVAL, with the key and both values, or EACCES for the cluster key, cluster_name and the
// protocol version.
class SettingsCheck {
 public:
  // The size of the sample, and the limit of concurrent calls to block servers.
  static constexpr size_t kFanOut = 16;

  // `own_name` is that of a block server or manager, which counts for the majority if it has a
  // SettingsService.
  explicit SettingsCheck(const Environment& environment, std::string own_name = {});

  // Starts the check, which runs until its verdict or the destructor, and waits up to 2 s for its first pass.
  // Returns false if there is no verdict yet.
  Task<Result<bool>> poll_servers();
  // Waits until the settings are accepted or refused.
  Task<Status> wait_for_acceptance();
  // Like wait_for_acceptance, but never returns if the settings are accepted.
  Task<Status> wait_for_refusal();

 private:
  struct Answer;
  struct Voter;
  struct Pass;

  // Returns the block servers that count, from a random one on, with one of each failure group first.
  std::vector<Voter> list_voters() const;
  Task<Answer> ask_server(rpc::RpcClient& rpc, std::string name, Address address,
                          bool needs_majority = false);
  Status compare_settings(const proto::FetchSettingsReply& reply) const;
  void set_verdict(Status verdict);
  void record_agreement(const std::string& name);
  Task<> ask_manager(rpc::RpcClient& rpc, const ManagerConfig& manager, bool needs_majority);
  Task<> poll_manager(rpc::RpcClient& rpc, ManagerConfig manager);
  Task<> ask_voters(rpc::RpcClient& rpc, Pass& pass);
  Task<> run_passes();
  Task<> run_until_verdict();

  Environment environment_;
  const std::string own_name_;
  const bool is_manager_;
  const uint64_t settings_digest_;
  size_t majority_ = 0;
  std::set<std::string> agreeing_groups_;
  // The only block server of a cluster must not accept its settings by itself.
  bool has_agreeing_peer_ = false;
  // Describes the last failed handshake, for the log.
  std::string handshake_failure_;
  size_t unasked_manager_count_;
  Event managers_asked_;
  Event first_pass_finished_;
  Status verdict_;
  Event decided_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::cluster
