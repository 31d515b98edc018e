#pragma once

#include "fs/client/size_notifier.h"
#include "fs/metanode/size_state.h"

namespace gyrefs::fs {

// Announces sizes to the watchers of a file. One announcement of a file is in flight, and carries the highest
// size that is known when it starts.
class SizeAnnouncer {
 public:
  SizeAnnouncer(const NodeContext& context, SizeNotifier& notifier)
      : context_(context), notifier_(notifier) {}

  // Returns once `caller` may show `version`, which `state` has reached. The caller holds no pin. The role
  // may move meanwhile: a watcher that registers with the next metanode gets the size from there.
  Task<> announce_size(InodeId id, std::shared_ptr<SizeState> state, Incarnation caller, SizeVersion version);

 private:
  NodeContext context_;
  SizeNotifier& notifier_;
  Histogram& latency_ = context_.metrics.get_histogram("size_announcement_latency");
};

}  // namespace gyrefs::fs
