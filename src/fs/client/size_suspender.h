#pragma once

#include "fs/client/size_refresher.h"
#include "fs/client/slowness_detector.h"

namespace gyrefs::fs {

// Decides when the kernel's size of a watched file is suspended, so that every read sends a request, and
// fetches the size before the suspension ends. See docs/internals/sizes.md.
class SizeSuspender {
 public:
  SizeSuspender(const NodeContext& context, InodeCache& inodes, SizePublisher& publisher,
                SizeRefresher& refresher)
      : context_(context),
        inodes_(inodes),
        publisher_(publisher),
        refresher_(refresher),
        tasks_(context.tasks) {}

  // Fetches the size in the background. That waits for each change that has taken effect (I14), so the
  // kernel's size is suspended meanwhile.
  void handle_stalled_change(InodeReference inode);
  // Returns once the kernel has the marker, or a size that covers the stalled changes so far.
  Task<> wait_for_suspension_or_fetch(InodeReference inode);
  // Stops watching `inode` if this node is slow. `is_network_slow` is the verdict of the metanode.
  void count_announcement(InodeReference inode, bool is_network_slow);

 private:
  Task<> suspend_watch(InodeReference inode);
  Task<Status> resume_watch(InodeReference inode);
  Task<> refresh_after_stall(InodeReference inode);

  NodeContext context_;
  InodeCache& inodes_;
  SizePublisher& publisher_;
  SizeRefresher& refresher_;
  SlownessDetector slowness_{context_};
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
