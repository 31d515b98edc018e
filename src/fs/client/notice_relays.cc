#include "fs/client/notice_relays.h"

#include <algorithm>
#include <cmath>

namespace gyrefs::fs {
namespace {

constexpr size_t kMaxDirectNoticeCount = 32;
constexpr int kRelayLatencySampleCount = 16;

}  // namespace

size_t get_notice_group_size(const Config& config, size_t node_count) {
  if (node_count <= std::min<size_t>(kMaxDirectNoticeCount, config.append_group_size)) return 1;
  // The sender and each relay then make the same number of calls.
  return std::min<size_t>(config.append_group_size, static_cast<size_t>(std::ceil(std::sqrt(node_count))));
}

Incarnation NoticeRelays::choose_relay(const std::vector<Incarnation>& group) {
  if (latencies_.size() > context_.membership.get_view().members.size())
    std::erase_if(latencies_, [&](const auto& entry) { return !context_.is_active(entry.first); });
  return std::ranges::min(group, {}, [&](Incarnation node) {
    return node == context_.membership.get_incarnation() ? Duration::max() : latencies_[node];
  });
}

void NoticeRelays::record_latency(Incarnation node, Duration latency) {
  Duration& mean = latencies_[node];
  mean += (latency - mean) / kRelayLatencySampleCount;
}

}  // namespace gyrefs::fs
