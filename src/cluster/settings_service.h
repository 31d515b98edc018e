#pragma once

#include <functional>

#include "proto/rpc.pb.h"
#include "rpc/rpc_server.h"

namespace gyrefs::cluster {

// Reports the cluster settings of a block server or a manager to a SettingsCheck, also to that of a process
// with other settings. On request, a manager also finds out whether most failure groups have its settings.
class SettingsService {
 public:
  // A block server omits the last two arguments. `is_leader` returns true while the process is the cluster
  // manager.
  SettingsService(const Environment& environment, rpc::RpcServer& server, std::string manager_name = {},
                  std::function<bool()> is_leader = {});

 private:
  Task<Result<proto::FetchSettingsReply>> handle_fetch(const proto::FetchSettingsRequest& request,
                                                       rpc::CallContext& context);
  Task<> confirm_majority();

  Environment environment_;
  const std::string manager_name_;
  std::function<bool()> is_leader_;
  // The result of confirm_majority expires, because this process may outlive a change of the settings.
  TimePoint majority_end_ = TimePoint::min();
  TaskGroup confirmation_task_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::cluster
