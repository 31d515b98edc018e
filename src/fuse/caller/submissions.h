#pragma once

#include <vector>

#include "fuse/caller/caller_thread.h"

// Finds the reads or writes that a thread has passed to the kernel. These functions block like CallerThread.
namespace gyrefs::fuse {

enum class Direction : uint8_t { kRead, kWrite };

// The arguments of one read or write: those of a system call, an iocb of libaio, or an entry of io_uring.
struct Submission {
  static constexpr uint64_t kFilePosition = ~0ULL;

  auto operator<=>(const Submission&) const = default;
  uint64_t get_buffer_count() const { return is_vector ? length : 1; }

  // Missing for a file that is registered with io_uring.
  std::optional<int> descriptor;
  uint64_t offset = kFilePosition;
  // The address and size of the buffer, or those of an array of iovec. `address` is 0 if io_uring selects
  // the buffer.
  uint64_t address = 0;
  uint64_t length = 0;
  bool is_vector = false;
  // RWF_APPEND and kNoAppendFlag.
  uint32_t flags = 0;
  // io_uring may start it long after it has left the queue: that queue has linked or drained entries.
  bool is_deferred = false;
  // The members of each iovec have 32 bits.
  bool has_32_bit_pointers = false;
};

// Returns nullopt unless `call` belongs to the read or write family of `direction`.
std::optional<Submission> decode_system_call(const SystemCall& call, Direction direction);

// `call` is an io_submit.
Result<std::vector<Submission>> read_libaio_submissions(const CallerThread& thread, const SystemCall& call,
                                                        Direction direction);

struct RingContents {
  // An entry stays in its queue until the application reuses the slot. So these include finished entries,
  // and may lack those in progress.
  std::vector<Submission> submissions;
  // The kernel has not yet reported that it has taken all entries of each queue.
  bool is_submitting = false;
  // At least one queue is readable.
  bool has_entries = false;
  // A queue is mapped, and RingReader cannot read it.
  bool has_unreadable_queue = false;
  // The thread has no address space, so the kernel itself reads or writes.
  bool is_kernel_thread = false;
};

// Returns the contents of all io_uring submission queues of the process.
Result<RingContents> read_ring_submissions(const CallerThread& thread, Direction direction);

// Returns the buffers of `submission`, cut to the kernel's limit for one call.
Result<std::vector<iovec>> read_buffer_list(const CallerThread& thread, const Submission& submission);

}  // namespace gyrefs::fuse
