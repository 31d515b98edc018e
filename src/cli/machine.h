#pragma once

#include "cli/admin_client.h"
#include "proto/machine.pb.h"
#include "rpc/rpc_server.h"
#include "runtime/linux/host_resolver.h"

// A machine is one network namespace of one running kernel.
namespace gyrefs::cli {

using Machine = proto::DescribeMachineReply;

Machine describe_local_machine();

// Returns true if one of `addresses` belongs to `machine`. A loopback address belongs to every machine.
bool has_any_address(const Machine& machine, const IpAddresses& addresses);

// Returns the machine of each entry of `disks`. It is empty if the block server does not answer in `timeout`.
Task<std::vector<Machine>> fetch_machines(AdminClient client, const DiskTable& disks, Duration timeout);

// Answers fetch_machines.
class MachineService {
 public:
  MachineService(const Environment& environment, rpc::RpcServer& server);

 private:
  Task<Result<Machine>> describe_machine(const proto::DescribeMachineRequest& request, rpc::CallContext&);

  rpc::RpcService service_;
};

}  // namespace gyrefs::cli
