#include "fuse/short_read_tracker.h"

#include <algorithm>

namespace gyrefs::fuse {
namespace {

constexpr size_t kMaxCallCount = 1024;

}  // namespace

void ShortReadTracker::record_result(uint32_t thread_id, Range range, uint64_t result_size, bool is_split) {
  Call call{thread_id, range.begin, range, range.get_length() - result_size, is_split};
  std::erase_if(calls_, [&](const Call& previous) {
    if (previous.thread_id != thread_id || previous.remaining_size != 0) return false;
    if (previous.last_range.end == range.begin) call.offset = previous.offset;
    return true;
  });
  const bool is_short = call.remaining_size > 0 && range.begin + result_size > call.offset;
  if (!is_short && (!is_split || call.remaining_size > 0)) return;
  if (calls_.size() >= kMaxCallCount) calls_.erase(calls_.begin(), calls_.begin() + kMaxCallCount / 2);
  calls_.push_back(call);
}

ShortReadTracker::Match ShortReadTracker::take_match(uint32_t thread_id, Range range) {
  const auto call = std::ranges::find_if(calls_, [&](const Call& candidate) {
    return candidate.thread_id == thread_id && candidate.offset == range.begin &&
           candidate.remaining_size > 0 &&
           (candidate.is_split || candidate.remaining_size == range.get_length());
  });
  if (call == calls_.end()) return Match::kNone;
  const Match match = call->is_split ? Match::kOffset : Match::kOffsetAndSize;
  calls_.erase(call);
  return match;
}

}  // namespace gyrefs::fuse
