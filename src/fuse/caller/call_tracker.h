#pragma once

#include "fs/file_system.h"
#include "fuse/caller/continuation_tracker.h"
#include "fuse/caller/short_read_tracker.h"
#include "fuse/caller/thread_state.h"
#include "fuse/caller/user_memory.h"
#include "fuse/channel/blocking_thread_pool.h"

namespace gyrefs::fuse {

struct CommittedWrite {
  // Set for an append.
  std::optional<uint64_t> append_end;
  // The size generation before the commit. A truncation can precede a further request of the call.
  uint64_t generation = 0;
};

// A read or write of several requests that has been executed as a whole at its first request.
struct SplitCall {
  // Returns the next `size` bytes, or as many as remain, and advances. Returns nullopt after the expiry.
  std::optional<BufferList> take_data(uint64_t size);
  uint64_t get_remaining_size() const { return call->size.value() - finished_size; }

  Transfer first_transfer;
  std::shared_ptr<const TransferCall> call;
  CommittedWrite write;
  // The number of bytes of the requests so far.
  uint64_t finished_size = 0;
  // The bytes after those. `expiry` drops them if the call takes too long.
  std::optional<std::deque<Buffer>> data;
  UserMemory::Permit permit;
  std::unique_ptr<TaskGroup> expiry;
};

// Finds out which system call has caused a request, and which requests belong to one call. The FUSE protocol
// tells neither. See docs/internals/calls.md. Event loop only.
class CallTracker {
 public:
  CallTracker(const Environment& environment, BlockingThreadPool& pool, RequestLimit limit,
              KernelFeatures features)
      : environment_(environment), pool_(pool), limit_(limit), features_(features) {
    tasks_.spawn(send_heartbeats());
  }

  // Sets request.thread, at the arrival of `request`.
  void begin_request(Request& request);
  // Sets request.deadline from the start of its call. `request_tasks` must be cancelled before the reply.
  Task<> set_deadline(Request& request, TaskGroup& request_tasks);
  // Precedes the `reply` to a request that has waited since `start_time`.
  void end_request(const Request& request, const Reply& reply, TimePoint start_time);
  const KernelFeatures& get_kernel_features() const { return features_; }
  CallTimer& get_timer() { return timer_; }

  // The next methods are for a WRITE, or a READ that bypasses the page cache.
  Transfer make_transfer(const Request& request) const;
  // Fails with EACCES if the thread cannot be inspected, with EIO after a timeout, and with another error if
  // the request could not be executed exactly.
  Task<Result<TransferCall>> identify_call(const Request& request, Transfer transfer);
  // Returns all bytes of the write `call`, from the memory of its blocked thread.
  Task<Result<Buffer>> copy_call_data(const Request& request, const TransferCall& call);
  // As in ContinuationTracker.
  void record_result(const Request& request, const Transfer& transfer, const TransferCall& call,
                     uint64_t result_size);
  ShortReadTracker& get_short_reads(const Transfer& transfer) { return short_reads_[transfer.file_number]; }
  // True if the reads of the file of `transfer` need a ShortReadTracker.
  bool may_advance_ring_offset(const Transfer& transfer) const {
    return !transfer.has_offset_defect || !features_.is_probed;
  }
  // Returns false if the READ `transfer` cannot be io_uring's continuation of a short read.
  Task<bool> may_continue_short_read(const Request& request, Transfer transfer);
  // Returns false if io_uring cannot have sent the WRITE `request`.
  Task<bool> may_be_ring_write(const Request& request);
  // Returns `error_number`, and logs `reason` the first time.
  Status refuse_call(const Request& request, int error_number, std::string_view reason);
  void add_split_call(const Request& request, SplitCall call);
  // Both return nullopt unless `transfer` belongs to the split call of its thread.
  Task<std::optional<Reply>> continue_read(const Request& request, const Transfer& transfer);
  Task<Result<std::optional<CommittedWrite>>> continue_write(const Request& request,
                                                             const Transfer& transfer);
  // Returns the threads whose split call has been executed, and may send further requests.
  std::set<uint32_t> list_split_call_threads() const;
  // For the RELEASE of the file `number`.
  void forget_file(uint64_t number);
  UserMemory& get_user_memory() { return user_memory_; }

  // Returns inspect(const CallerThread&), a Result, computed in the queue `queue_id`. `inspect` captures by
  // value. Fails with ETIMEDOUT at `deadline`.
  template <typename Inspect, typename Value = std::invoke_result_t<Inspect, const CallerThread&>>
  Task<Value> inspect_thread(BlockingThreadPool::QueueId queue_id, uint32_t thread_id, TimePoint deadline,
                             Inspect inspect) {
    const auto result = std::make_shared<std::optional<Value>>();
    BlockingThreadPool::Function function = [result, inspect = std::move(inspect),
                                             thread_id](const std::atomic<bool>& is_cancelled) {
      result->emplace(inspect(CallerThread(thread_id, is_cancelled)));
    };
    if (!co_await pool_.run_function(queue_id, std::move(function), deadline)) {
      environment_.count_event("caller_inspection_timeout_count");
      co_return make_error(ETIMEDOUT, "the inspection of the calling thread timed out");
    }
    if (!(*result)->ok()) environment_.count_event("caller_inspection_failure_count");
    co_return std::move(**result);
  }
  // inspect_thread for the thread of `request`, which must not be answered meanwhile.
  auto inspect_caller(const Request& request, auto inspect) {
    return inspect_thread(request.header.uid, request.header.pid, request.deadline, std::move(inspect));
  }
  // inspect_thread for the thread of `header`, whose request may have been answered.
  auto inspect_sender(const fuse_in_header& header, Duration timeout, auto inspect) {
    return inspect_thread(header.uid, header.pid, environment_.runtime.get_time() + timeout,
                          std::move(inspect));
  }
  // inspect_sender for a result on which a page READ depends. `inspect` must not read the thread's memory.
  auto inspect_sender_state(const fuse_in_header& header, Duration timeout, auto inspect) {
    return inspect_thread(BlockingThreadPool::kFirstThreadStateQueue + header.uid, header.pid,
                          environment_.runtime.get_time() + timeout, std::move(inspect));
  }
  Task<Result<SystemCall>> get_system_call(const Request& request);
  // The same with a short timeout, for a thread that resolves a path and so may be in execve.
  Task<Result<SystemCall>> get_path_system_call(const Request& request);
  // Returns true if get_path_system_call shows one of `numbers`.
  Task<bool> is_in_system_call(const Request& request, std::span<const int> numbers);
  // Returns once has_left_section is true for all `threads`. It has no timeout, because the result that it
  // protects would then be wrong. A caller with a deadline cancels it and fails.
  Task<> wait_for_runnable_threads(BlockingThreadPool::QueueId queue_id, std::vector<RunnableThread> threads);

 private:
  // For one file and direction with Transfer::has_offset_defect.
  struct RingState {
    ContinuationTracker continuations;
    // The offset of the last request that had TransferCall::has_replaced_entry.
    std::optional<uint64_t> replaced_entry_offset;
  };

  Task<> detect_stalled_sendfile(const Request& request);
  Task<> detect_slow_path(const Request& request);
  Task<> inspect_path_call(const Request& request);
  Task<> record_splice_pipe(const Request& request);
  RingState& get_ring_state(const Transfer& transfer) {
    return ring_states_[{transfer.file_number, transfer.direction}];
  }
  Task<> send_heartbeats();
  Task<> release_memory_of_ended_call(fuse_in_header header, SplitCall& split);
  Status check_call(const Request& request, const Transfer& transfer, const TransferCall& call);
  std::shared_ptr<SplitCall> find_split_call(const Request& request, const Transfer& transfer);
  Task<Result<bool>> confirm_split_call(const Request& request, const SplitCall& split, Transfer transfer);

  Environment environment_;
  BlockingThreadPool& pool_;
  const RequestLimit limit_;
  const KernelFeatures features_;
  CallTimer timer_{environment_.config.operation_timeout};
  UserMemory user_memory_{environment_.runtime, UserMemory::kCapacity, UserMemory::kReserveCapacity};
  // Both by thread id.
  absl::flat_hash_map<uint32_t, std::shared_ptr<ThreadState>> threads_;
  absl::flat_hash_map<uint32_t, std::shared_ptr<SplitCall>> split_calls_;
  // The kernel does not report the end of a thread, so idle ones are removed when threads_ has this size.
  size_t cleanup_size_ = 0;
  // By file number and direction.
  std::map<std::pair<uint64_t, Direction>, RingState> ring_states_;
  // By file number.
  std::map<uint64_t, ShortReadTracker> short_reads_;
  // io_uring polls a file before it continues a read. After ENOSYS, the kernel sends no further POLL.
  bool has_received_poll_ = false;
  std::set<std::string, std::less<>> logged_reasons_;
  TaskGroup tasks_{environment_.tasks};
};

}  // namespace gyrefs::fuse
