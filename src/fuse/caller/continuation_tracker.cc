#include "fuse/caller/continuation_tracker.h"

#include <algorithm>

namespace gyrefs::fuse {
namespace {

// A thread that has ended leaves elements that no request matches.
constexpr size_t kMaxElementCount = 8192;
// The number of replaced entries that are assumed to equal a continuation, and the time after one of them
// within which that continuation must arrive.
constexpr size_t kUnknownEntryCount = 32;
constexpr Duration kMaxContinuationDelay = 5s;

template <typename Element>
void prepend_element(std::deque<Element>& elements, Element element) {
  if (elements.size() == kMaxElementCount) elements.pop_back();
  elements.push_front(element);
}

Range get_hull(Range first, Range second) {
  return {std::min(first.begin, second.begin), std::max(first.end, second.end)};
}

// The buffers may be unknown, so every request above three quarters of the limit counts as full.
bool may_be_full(const Transfer& transfer, const TransferCall& call) {
  return transfer.limit.can_be_filled_by(
      transfer.size, std::max<uint64_t>(call.max_buffer_count, transfer.limit.page_count / 8));
}

}  // namespace

void ContinuationTracker::record_result(uint32_t thread_id, const Transfer& transfer,
                                        const TransferCall& call, uint64_t result_size) {
  const uint64_t begin = take_sequence(thread_id, transfer.offset);
  const bool may_be_longer = call.ends_at_size_limit || (!call.size && may_be_full(transfer, call));
  const uint64_t missing_size = transfer.size - result_size;
  if (missing_size == 0 && !call.ends_at_size_limit) {
    if (may_be_longer)
      prepend_element(sequences_, {thread_id, begin, {transfer.offset, transfer.offset + transfer.size}});
  } else if (begin < transfer.offset + result_size) {
    prepend_element(short_calls_, {.thread_id = thread_id,
                                   .offsets = {begin, transfer.offset + (result_size > 0 ? 1 : 0)},
                                   .sizes = {missing_size, may_be_longer ? kInfinity : missing_size + 1},
                                   .has_matching_system_call = call.size.has_value(),
                                   .ends_at_next_request = call.size || call.is_ring_worker});
  }
}

void ContinuationTracker::record_failure(uint32_t thread_id, uint64_t offset) {
  const uint64_t begin = take_sequence(thread_id, offset);
  if (begin < offset) prepend_element(short_calls_, {.thread_id = thread_id, .offsets = {begin, offset}});
}

bool ContinuationTracker::take_continuation(uint32_t thread_id, const Transfer& transfer,
                                            const TransferCall& call, TimePoint now) {
  std::erase_if(short_calls_, [&](const ShortCall& other) { return other.expiry_time <= now; });
  const auto is_match = [&](const ShortCall& other) {
    // io_uring may pass the remainder of a write to another thread.
    if (other.thread_id != thread_id && transfer.direction == Direction::kRead) return false;
    if (other.has_matching_system_call && call.is_identified) return false;
    return transfer.size < other.sizes.end &&
           (transfer.size >= other.sizes.begin || may_be_full(transfer, call)) &&
           other.offsets.contains(Range{transfer.offset, transfer.offset + 1});
  };
  auto match = short_calls_.end();
  for (auto other = short_calls_.begin(); other != short_calls_.end(); ++other) {
    // The call with the lower offsets may be the only match of a later continuation. One that expires may
    // already have had its own.
    if (is_match(*other) &&
        (match == short_calls_.end() || std::pair(other->expiry_time, other->offsets.begin) >=
                                            std::pair(match->expiry_time, match->offsets.begin)))
      match = other;
  }
  const bool is_continuation = match != short_calls_.end();
  const std::pair request(transfer.offset, transfer.size);
  // If the entry of the short call has been replaced, so may those of other calls that equal its
  // continuation.
  const bool has_unknown_entries = is_continuation && call.has_no_candidate_entry;
  if (has_unknown_entries) match->expiry_time = now + kMaxContinuationDelay;
  const size_t entry_count = has_unknown_entries ? kUnknownEntryCount : call.waiting_entry_count;
  if (is_continuation && match->ambiguous_matches.count(request) < entry_count) {
    // If this was another entry, the continuation is still to come.
    match->ambiguous_matches.insert(request);
  } else if (is_continuation) {
    const ShortCall removed = std::move(*match);
    short_calls_.erase(match);
    // If this has continued another call, the element of that one has to match the remaining continuation.
    for (ShortCall& other : short_calls_) {
      if (!is_match(other)) continue;
      other.offsets = get_hull(other.offsets, removed.offsets);
      other.sizes = get_hull(other.sizes, removed.sizes);
    }
  }
  std::erase_if(short_calls_, [&](const ShortCall& other) {
    return other.thread_id == thread_id && other.ends_at_next_request;
  });
  return is_continuation;
}

uint64_t ContinuationTracker::take_sequence(uint32_t thread_id, uint64_t offset) {
  uint64_t begin = offset;
  for (const Sequence& sequence : sequences_) {
    // The last request can still fail after record_result.
    const Range last = sequence.last_request;
    if (sequence.thread_id == thread_id && (last.end == offset || last.begin == offset))
      begin = std::min(begin, sequence.begin);
  }
  std::erase_if(sequences_, [&](const Sequence& sequence) { return sequence.thread_id == thread_id; });
  return begin;
}

}  // namespace gyrefs::fuse
