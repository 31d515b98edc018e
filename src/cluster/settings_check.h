#pragma once

#include <functional>

#include "proto/rpc.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

// The RPC layer keeps processes with different cluster settings apart. These classes determine which of them
// is wrong (docs/internals/membership.md, "Cluster settings").
namespace gyrefs::cluster {

// Reports the cluster settings of a block server or a manager, also to a process that has other settings.
class SettingsService {
 public:
  // `is_leader` returns true while the process is the cluster manager.
  SettingsService(const Environment& environment, rpc::RpcServer& server,
                  std::function<bool()> is_leader = {});

 private:
  Task<Result<proto::FetchSettingsReply>> handle_fetch(const proto::FetchSettingsRequest& request,
                                                       rpc::CallContext& context);

  const Config& config_;
  std::function<bool()> is_leader_;
  rpc::RpcService service_;
};

// Compares the cluster settings and the credentials of this process with those of the cluster. The cluster
// manager decides, or else the block servers of more than half of the failure groups.
//
// A refusal is EINVAL, with the key and both values, or EACCES for the cluster key, cluster_name and the
// protocol version.
class SettingsCheck {
 public:
  // `own_name` is that of a block server or manager, which counts for the majority if it has a
  // SettingsService.
  explicit SettingsCheck(const Environment& environment, std::string own_name = {});

  // Asks each server once, unless the settings are already accepted. Returns false if too few have answered.
  Task<Result<bool>> poll_servers();
  // Polls until the settings are accepted or refused.
  Task<Status> wait_for_acceptance();
  // Like wait_for_acceptance, but never returns if the settings are accepted.
  Task<Status> wait_for_refusal();

 private:
  struct Round;

  Task<Result<proto::FetchSettingsReply>> fetch_settings(rpc::RpcClient& rpc, Address address);
  Status compare_settings(const proto::FetchSettingsReply& reply) const;
  // `group` is empty for a manager.
  Task<> ask_server(std::string name, Address address, std::string group, Round& round);

  Environment environment_;
  const std::string own_name_;
  bool is_accepted_ = false;
};

}  // namespace gyrefs::cluster
