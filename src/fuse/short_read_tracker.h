#pragma once

#include <vector>

#include "fuse/transfer_call.h"

namespace gyrefs::fuse {

// Recognizes the READ with which io_uring continues a short read of one open file.
//
// That READ asks for the remaining size. From Linux 6.13 on, and with O_DIRECT, it has the original offset,
// and its data would follow the same data in the caller's buffer. Otherwise it has the next offset, and its
// data could be that of a later write. It is answered with an error, upon which io_uring reports the size of
// the short read. A new call that is mistaken for it fails cleanly, so every doubt is resolved that way.
class ShortReadTracker {
 public:
  // `call`, whose first request was `transfer`, has ended with `result_size` bytes.
  void record_result(uint32_t thread_id, const Transfer& transfer, const TransferCall& call,
                     uint64_t result_size);
  // Returns true if `transfer` may continue a short read.
  bool take_continuation(uint32_t thread_id, const Transfer& transfer, const TransferCall& call);

 private:
  struct ShortRead {
    bool matches(const Transfer& transfer, const TransferCall& call) const;

    uint32_t thread_id = 0;
    uint64_t offset = 0;
    uint64_t result_size = 0;
    // Missing if the size of the call is unknown.
    std::optional<uint64_t> remaining_size;
    uint64_t max_buffer_count = 1;
    // The registers showed a reading call, which can also be one that was returning while io_uring worked.
    bool seems_synchronous = false;
    // Only the next READ of the thread can continue it.
    bool ends_at_next_request = false;
    // The number of matches that may have been new calls.
    size_t match_count = 0;
  };

  // The latest last.
  std::vector<ShortRead> reads_;
};

}  // namespace gyrefs::fuse
