#pragma once

#include <map>
#include <vector>

#include "fs/node_context.h"

namespace gyrefs::fs {

// Returns how many of the `node_count` recipients of a size notice share a relay, or 1 if they need none.
size_t get_notice_group_size(const Config& config, size_t node_count);

// Chooses the relays of size notices. A notice lasts as long as its slowest path, and a relay is on the path
// of its whole group.
class NoticeRelays {
 public:
  explicit NoticeRelays(const NodeContext& context) : context_(context) {}

  // Returns the node of `group` with the lowest mean latency. That is not this node, if there is another.
  Incarnation choose_relay(const std::vector<Incarnation>& group);
  void record_latency(Incarnation node, Duration latency);

 private:
  NodeContext context_;
  // Exponential moving averages.
  std::map<Incarnation, Duration> latencies_;
};

}  // namespace gyrefs::fs
