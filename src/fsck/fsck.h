#pragma once

#include <string>
#include <vector>

#include "rpc/rpc_server.h"

namespace gyrefs::fsck {

struct FsckReport {
  // Empty if the file system is clean.
  std::vector<std::string> problems;
  uint64_t inode_count = 0;
  uint64_t region_count = 0;
  uint64_t data_bytes = 0;
};

// Checks a file system whose block servers and managers run. It joins the cluster, lets recovery and repair
// finish, and then reads every object and every live sector. Fails with EBUSY if a node is mounted.
Task<Result<FsckReport>> check_file_system(Environment environment, rpc::RpcServer& server);

}  // namespace gyrefs::fsck
