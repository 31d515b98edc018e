#pragma once

#include "fs/client/inode_cache.h"
#include "fs/file_inspection.h"

namespace gyrefs::fs {

// Answers an administrator's questions about a node's waits and about files. Revokes no token.
class Inspector {
 public:
  Inspector(const NodeContext& context, rpc::RpcServer& server, InodeCache& inodes);

  Task<Result<FileInspection>> inspect_file(InodeId id, uint64_t offset);

 private:
  Task<Result<proto::ListMemberWaitsReply>> list_waits(const proto::ListMemberWaitsRequest& request,
                                                       rpc::CallContext& call);
  // Returns the path by which this node last reached `id`, or an empty string. It starts with "..." if an
  // ancestor is no longer cached.
  std::string get_cached_path(InodeId id) const;
  Task<Status> load_layouts(FileInspection& inspection);

  NodeContext context_;
  InodeCache& inodes_;
  GaugeRegistration gauges_;
  rpc::RpcService service_;
};

}  // namespace gyrefs::fs
