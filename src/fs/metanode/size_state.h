#pragma once

#include <map>
#include <optional>

#include "base/types.h"
#include "fs/size_version.h"
#include "proto/size.pb.h"
#include "runtime/synchronization.h"

namespace gyrefs::fs {

// What the metanode knows about a file's size and times beyond its object. It is volatile: a new metanode
// rebuilds it from the holders of the open token. See docs/internals/sizes.md.
struct SizeState {
  struct Writer {
    bool is_delegated = false;
    // The writes that it must still report before it gets a delegation. Each stat restarts the count.
    uint32_t pending_report_count = 0;
    // The highest reported time.
    WallTime time = 0;
    // It may have dirty writes.
    bool is_dirty = false;
  };

  void raise_size(SizeVersion version) {
    if (generation == version.generation) size = std::max(size, version.size);
  }
  void add_dirty_state(Incarnation node, const proto::DirtyState& dirty) {
    size = std::max(size, dirty.end());
    Writer& writer = writers[node];
    writer.time = std::max(writer.time, dirty.time());
    writer.is_dirty = true;
  }
  void update_watcher(const proto::SizeNoticeReply& reply) {
    uint64_t& sequence = watchers[reply.node()];
    // A registration may overtake the reply.
    if (!reply.is_watching() && sequence <= reply.watch_sequence()) watchers.erase(reply.node());
  }
  bool has_other_watcher(Incarnation node) const { return watchers.size() > watchers.count(node); }
  // Returns the highest version that needs no announcement before `node` shows it. The kernel of `node`
  // learns a size from the reply to its own call, but a truncation only from an announcement.
  SizeVersion get_announced_version(Incarnation node) const {
    if (!generation || has_other_watcher(node)) return announced;
    return watchers.empty() || announced.generation == generation ? SizeVersion{*generation, size}
                                                                  : announced;
  }

  // The generation to which `size` and `writers` belong. Empty until the state is rebuilt.
  std::optional<uint64_t> generation;
  // A size that is durable, in the object or in a write log.
  uint64_t size = 0;
  std::map<Incarnation, Writer> writers;
  // Until this time, a write that is not in `writers` cannot have timed out.
  TimePoint next_writer_recall_time = TimePoint::min();
  // No delegation is granted meanwhile.
  bool is_recalling = false;
  Condition recall_finished;

  // The sequence number of each watcher's WatchRequest.
  std::map<Incarnation, uint64_t> watchers;
  // Every watcher has this version, or fetches a later one before its open returns.
  SizeVersion announced;
  bool is_announcing = false;
  Condition announcement_finished;
};

}  // namespace gyrefs::fs
