#include "fuse/short_read_tracker.h"

#include <algorithm>

namespace gyrefs::fuse {
namespace {

// Half of them are kept. As many short reads of one submission can wait for their continuations.
constexpr size_t kMaxShortReadCount = 8192;

}  // namespace

bool ShortReadTracker::ShortRead::matches(const Transfer& transfer, const TransferCall& call) const {
  // An application's own read at the next offset has an entry, which gives the call a size.
  const bool has_next_offset =
      offset + result_size == transfer.offset && call.interface == Interface::kIoUring && !call.size;
  return (offset == transfer.offset || has_next_offset) &&
         (!remaining_size || remaining_size == transfer.size ||
          (remaining_size > transfer.size &&
           transfer.limit.can_be_filled_by(transfer.size, max_buffer_count)));
}

void ShortReadTracker::record_result(uint32_t thread_id, const Transfer& transfer, const TransferCall& call,
                                     uint64_t result_size) {
  const uint64_t call_size = call.size.value_or(transfer.size);
  if (result_size == 0 || result_size == call_size) return;
  if (reads_.size() >= kMaxShortReadCount) {
    // A thread that has ended, or cannot be traced, leaves entries that no request matches.
    reads_.erase(reads_.begin(), reads_.begin() + kMaxShortReadCount / 2);
  }
  const bool seems_synchronous =
      call.interface != Interface::kIoUring && call.interface != Interface::kUnknown;
  reads_.push_back(
      {.thread_id = thread_id,
       .offset = transfer.offset,
       .result_size = result_size,
       .remaining_size = call.may_be_split(transfer) ? std::nullopt : std::optional(call_size - result_size),
       .max_buffer_count = call.max_buffer_count,
       .seems_synchronous = seems_synchronous,
       .ends_at_next_request = seems_synchronous || call.is_ring_worker});
}

bool ShortReadTracker::take_continuation(uint32_t thread_id, const Transfer& transfer,
                                         const TransferCall& call) {
  const auto match = std::ranges::find_if(reads_, [&](const ShortRead& read) {
    const bool is_new_call = read.seems_synchronous && call.size;
    return read.thread_id == thread_id && !is_new_call && read.matches(transfer, call);
  });
  const bool is_continuation = match != reads_.end();
  // If this was another entry of the same size, the continuation is still to come.
  if (is_continuation && match->match_count++ >= call.waiting_entry_count) reads_.erase(match);
  std::erase_if(reads_, [&](const ShortRead& read) {
    return read.thread_id == thread_id && read.ends_at_next_request;
  });
  return is_continuation;
}

}  // namespace gyrefs::fuse
