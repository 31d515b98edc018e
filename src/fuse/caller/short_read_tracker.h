#pragma once

#include <deque>

#include "base/range.h"
#include "fuse/caller/transfer_call.h"

namespace gyrefs::fuse {

// Keeps an io_uring read that crosses the end of a file atomic, for one open file without
// Transfer::has_offset_defect.
//
// io_uring continues a short read with a second request for the remainder, and returns the data of both. That
// request equals a new call. So it may return data only if the bytes of the first are still in the file.
class ShortReadTracker {
 public:
  struct ShortRead {
    // True if `data`, which was read at range.begin, starts with the bytes of this read.
    bool is_prefix_of(const BufferList& data) const;

    uint32_t thread_id = 0;
    Range range;
    uint64_t checksum = 0;
    // The possible sizes of the continuation.
    Range sizes;
  };

  // `transfer` has ended at the end of the file. With the requests that it may continue, it has returned
  // `data` from `offset` on.
  void record_short_read(uint32_t thread_id, const Transfer& transfer, uint64_t offset,
                         const BufferList& data, uint64_t max_buffer_count);
  bool may_continue_read(uint32_t thread_id, const Transfer& transfer) const;
  // Returns all reads that `transfer` may continue, and forgets the oldest of them.
  std::vector<ShortRead> take_continued_reads(uint32_t thread_id, const Transfer& transfer);

 private:
  // The oldest element is first.
  std::deque<ShortRead> reads_;
};

}  // namespace gyrefs::fuse
