#pragma once

#include "base/buffer.h"
#include "fuse/kernel_limits.h"
#include "fuse/submissions.h"

// Finds the call that has caused a READ or WRITE. These functions block like CallerThread.
namespace gyrefs::fuse {

// A READ or WRITE that may be the first request of its call.
struct Transfer {
  Direction direction = Direction::kRead;
  uint64_t file_number = 0;
  uint64_t inode_number = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  RequestLimit limit;
  // The previous request of this file and direction that had a replaced entry was at the same offset.
  bool repeats_replaced_entry = false;

  // The other members concern a WRITE.
  // All bytes of the request, or the first ones.
  Buffer data;
  bool has_append_descriptor = false;
  // `offset` may be the kernel's cached size, as it is for an append.
  bool may_be_append = false;
};

enum class Interface : uint8_t {
  // The daemon may not trace the thread.
  kUnknown,
  kSystemCall,
  kLibaio,
  // Also a thread that is in no reading or writing call, since io_uring runs its work at any time.
  kIoUring,
  // sendfile, splice, exec and threads of the kernel. Their requests are independent of each other.
  kKernel,
};

// What the inspection has found out about the call of a Transfer.
struct TransferCall {
  // True if further requests may belong to the call, and its size is unknown.
  bool may_be_split(const Transfer& transfer) const {
    return !size && transfer.limit.can_be_filled_by(transfer.size, max_buffer_count);
  }

  Interface interface = Interface::kUnknown;
  // The number of bytes in all requests of the call.
  std::optional<uint64_t> size;
  uint64_t max_buffer_count = 1;
  // Present if `size` exceeds that of the Transfer, or if the Transfer lacks data, unless they are unknown.
  std::vector<iovec> buffers;
  // For a WRITE.
  std::optional<bool> is_append;

  // The process has an io_uring queue, but the entry of the request is no longer in it.
  bool has_replaced_entry = false;
  // An io_uring entry with the offset -1, or a replaced entry that may have had it.
  bool uses_ring_position = false;
  // Before Linux 5.12, the workers of io_uring are threads of the kernel, and /proc does not show their
  // queues.
  bool has_hidden_ring = false;
  // An io_uring write that the kernel has shortened. It would write the remainder at the same offset.
  bool is_shortened_ring_write = false;
  // For a READ: the thread is a worker of io_uring, which ends each entry before it starts the next.
  bool is_ring_worker = false;
  // The number of io_uring entries that equal this request and may still be waiting to start.
  size_t waiting_entry_count = 0;

  // These tell a split call from the next call of its thread.
  std::optional<uint64_t> finished_call_count;
  std::vector<Submission> submissions;
};

Result<TransferCall> identify_call(const CallerThread& thread, const Transfer& transfer);

// `transfer` has the file and the offset of the next request of the split `call`. Returns false if that call
// has ended early, and `transfer` belongs to a later one.
Result<bool> is_same_call(const CallerThread& thread, const TransferCall& call, const Transfer& transfer);

}  // namespace gyrefs::fuse
