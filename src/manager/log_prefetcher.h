#pragma once

#include <map>

#include "cluster/cluster_manager.h"
#include "fs/node_context.h"
#include "storage/recovery_log.h"

namespace gyrefs::manager {

// Reads the metadata logs of silent members while the leader waits for their leases and their fence. The log
// of a busy metanode has thousands of blocks, which its replay would otherwise have to read.
class LogPrefetcher {
 public:
  LogPrefetcher(const fs::NodeContext& context, const cluster::ClusterManager& manager);

  // Ends the prefetch for `member`, if there is one, and returns what it has read.
  storage::PrefetchedBlocks take_blocks(Incarnation member);

 private:
  struct Prefetch {
    explicit Prefetch(Runtime& runtime) : task(runtime) {}

    storage::PrefetchedBlocks blocks;
    TaskGroup task;
  };

  Task<> poll_silent_members();

  const fs::NodeContext& context_;
  const cluster::ClusterManager& manager_;
  std::map<Incarnation, Prefetch> prefetches_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::manager
