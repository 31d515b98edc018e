#pragma once

#include <climits>

#include "base/buffer.h"
#include "fuse/caller/submissions.h"
#include "fuse/channel/kernel_features.h"

// Finds the call that has caused a READ or WRITE. These functions block like CallerThread.
namespace gyrefs::fuse {

// A READ or WRITE that may be the first request of its call.
struct Transfer {
  // True if no further request follows in the call, and io_uring would continue it at the right offset.
  bool is_self_contained() const { return !has_offset_defect && !limit.can_be_filled_by(size, IOV_MAX); }

  Direction direction = Direction::kRead;
  uint64_t file_number = 0;
  uint64_t inode_number = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  RequestLimit limit;
  // The kernel would not advance the offset of an io_uring request on this file (see KernelFeatures).
  bool has_offset_defect = false;
  // io_uring may have sent the request from a thread whose registers show another system call.
  bool may_interrupt_system_call = true;
  // The previous request of this file and direction that had a replaced entry was at the same offset.
  bool repeats_replaced_entry = false;

  // The other members concern a WRITE.
  // All bytes of the request, or the first ones.
  Buffer data;
  bool has_append_descriptor = false;
  // `offset` may be the kernel's cached size, as it is for an append.
  bool may_be_append = false;
  // `offset` may have been the cached size before a truncation.
  bool may_be_overtaken_append = false;
  // The kernel ends the call at this offset, as it does at RLIMIT_FSIZE.
  uint64_t max_file_size = UINT64_MAX;
};

// What the inspection has found out about the call of a Transfer. The default is an unknown call.
//
// An application may reuse an io_uring entry and its iovec array while the kernel executes it. So a ring
// never gives `size` or `buffers`, and each of its requests is executed by itself.
struct TransferCall {
  // True if further requests may belong to the call, and its size is unknown.
  bool may_be_split(const Transfer& transfer) const {
    return !size && transfer.limit.can_be_filled_by(transfer.size, max_buffer_count);
  }

  // A system call or an io_uring entry explains the request.
  bool is_identified = false;
  bool is_libaio = false;
  // The call is known to leave the file position unchanged.
  bool has_explicit_offset = false;
  // The number of bytes in all requests of the call.
  std::optional<uint64_t> size;
  uint64_t max_buffer_count = 1;
  // Present if `size` exceeds that of the Transfer, or if the Transfer lacks data, unless they are unknown.
  std::vector<iovec> buffers;
  // For a WRITE. For io_uring, it is set only if an entry has the file, the offset and the data of the
  // request, and all such entries agree.
  std::optional<bool> is_append;
  // The kernel does not let the daemon read the io_uring queues of the thread.
  bool has_unreadable_queue = false;

  // The next six members are set only for Transfer::has_offset_defect.
  // The process has an io_uring queue, but the entry of the request is no longer in it.
  bool has_replaced_entry = false;
  // No entry of that queue has even the file and the offset of the request.
  bool has_no_candidate_entry = false;
  // An io_uring entry with the offset -1, or a replaced entry that may have had it.
  bool uses_ring_position = false;
  // A WRITE of io_uring that ends at RLIMIT_FSIZE, so the kernel may have shortened it.
  bool ends_at_size_limit = false;
  // For a READ: the thread is a worker of io_uring, which ends each entry before it starts the next.
  bool is_ring_worker = false;
  // The number of io_uring entries that can cause this request and may still be waiting to start.
  size_t waiting_entry_count = 0;

  // These tell a split call from the next call of its thread.
  std::optional<uint64_t> finished_call_count;
  std::vector<Submission> submissions;
};

// For sendfile, splice, exec and threads of the kernel, whose requests are independent of each other.
TransferCall make_kernel_call(const Transfer& transfer);

// Returns true if the kernel stack shows that `transfer` is a whole read, write, pread or pwrite. Those have
// no flags, so make_kernel_call describes them. Blocks only like CallerThread::read_stack.
bool is_plain_system_call(const CallerThread& thread, const Transfer& transfer);

Result<TransferCall> inspect_transfer(const CallerThread& thread, const Transfer& transfer);

// Returns true if the thread is submitting an io_uring entry whose first request is `transfer`.
Result<bool> is_first_ring_request(const CallerThread& thread, const Transfer& transfer);

// Returns true if io_uring has sent the WRITE for which the thread waits.
Result<bool> is_ring_writer(const CallerThread& thread);

// `transfer` has the file and the offset of the next request of the split `call`. Returns false if that call
// has ended early, and `transfer` belongs to a later one.
Result<bool> is_same_call(const CallerThread& thread, const TransferCall& call, const Transfer& transfer);

}  // namespace gyrefs::fuse
