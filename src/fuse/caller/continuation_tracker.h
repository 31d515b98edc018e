#pragma once

#include <deque>
#include <set>

#include "base/range.h"
#include "fuse/caller/transfer_call.h"

namespace gyrefs::fuse {

// Recognizes the request with which io_uring continues a short read or write, for one open file and one
// direction with Transfer::has_offset_defect.
//
// That request has the remaining size and the original offset, so it would transfer the wrong bytes. It is
// answered with an error, upon which io_uring reports the short count. A new call that is mistaken for it
// fails cleanly, so an ambiguous request counts as a continuation.
class ContinuationTracker {
 public:
  // `transfer`, which is not part of a SplitCall, has been answered with `result_size` bytes.
  void record_result(uint32_t thread_id, const Transfer& transfer, const TransferCall& call,
                     uint64_t result_size);
  // The request at `offset` has failed, so its call returns the bytes of its earlier requests.
  void record_failure(uint32_t thread_id, uint64_t offset);
  // Returns true if `transfer` may continue a short call.
  bool take_continuation(uint32_t thread_id, const Transfer& transfer, const TransferCall& call,
                         TimePoint now);

 private:
  // Consecutive requests that may have been full. The call of the next one may have begun at any of them.
  struct Sequence {
    uint32_t thread_id = 0;
    uint64_t begin = 0;
    Range last_request;
  };

  struct ShortCall {
    uint32_t thread_id = 0;
    // The possible offsets and sizes of the continuation.
    Range offsets;
    Range sizes{1, kInfinity};
    // The registers showed a call, which can also be one that was returning while io_uring worked.
    bool has_matching_system_call = false;
    // Only the next request of the thread can continue it.
    bool ends_at_next_request = false;
    // The matches that may have been new calls, each as its offset and size.
    std::multiset<std::pair<uint64_t, uint64_t>> ambiguous_matches;
    // Set by a match with TransferCall::has_no_candidate_entry, which may or may not have been the
    // continuation.
    TimePoint expiry_time = TimePoint::max();
  };

  // Returns the lowest offset at which the call of the request at `offset` may have begun.
  uint64_t take_sequence(uint32_t thread_id, uint64_t offset);

  // Both have the latest element first.
  std::deque<Sequence> sequences_;
  std::deque<ShortCall> short_calls_;
};

}  // namespace gyrefs::fuse
