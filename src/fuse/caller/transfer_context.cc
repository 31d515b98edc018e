#include "fuse/caller/transfer_context.h"

#include <fcntl.h>

namespace gyrefs::fuse {

bool TransferContext::has_offset_defect(uint32_t open_flags) const {
  return !((open_flags & O_DIRECT) != 0 ? features_.advances_direct_ring_offset
                                        : features_.advances_ring_offset);
}

Task<Result<TransferCall>> TransferContext::identify_call(const Request& request, Transfer transfer) {
  // Before Linux 5.7, execve holds a lock that the inspection needs.
  if (request.header.opcode == FUSE_READ &&
      (request.get_argument<fuse_read_in>().flags & kExecutionOpenFlag) != 0)
    co_return make_kernel_call(transfer);
  // The offset -1 does no harm until a second request uses the same position.
  transfer.repeats_replaced_entry =
      transfer.has_offset_defect && get_ring_state(transfer).replaced_entry_offset == transfer.offset;
  Result<TransferCall> call = co_await session.callers.inspect_caller(
      request, [transfer](const CallerThread& thread) { return fuse::identify_call(thread, transfer); });
  if (call.ok() && call->has_replaced_entry) get_ring_state(transfer).replaced_entry_offset = transfer.offset;
  if (call.ok()) co_return call;
  if (has_error(call, ETIMEDOUT)) co_return make_error(EIO, "the caller's inspection timed out");
  co_return TransferCall();
}

Task<Result<bool>> TransferContext::confirm_call(const Request& request, const SplitCall& split,
                                                 Transfer transfer) {
  const Result<bool> is_same = co_await session.callers.inspect_caller(
      request, [call = split.call, transfer](const CallerThread& thread) {
        return is_same_call(thread, *call, transfer);
      });
  if (!is_same.value_or(false)) split_calls.remove_call(request.header.pid);
  co_return is_same.ok() ? is_same : make_error(EIO, "cannot inspect the caller of a split call");
}

void TransferContext::forget_file(uint64_t number) {
  split_calls.remove_calls_of_file(number);
  for (const Direction direction : {Direction::kRead, Direction::kWrite})
    ring_states_.erase({number, direction});
}

Status TransferContext::refuse_call(const Request& request, int error_number, std::string_view reason) {
  session.count_event("refused_call_count");
  if (logged_reasons_.emplace(reason).second) {
    session.logger.warn("refused a call of thread {} on inode {}: {}", request.header.pid, request.inode,
                        reason);
  }
  return make_error(error_number, reason);
}

void TransferContext::record_result(const Request& request, const Transfer& transfer,
                                    const TransferCall& call, uint64_t result_size) {
  if (transfer.has_offset_defect)
    get_ring_state(transfer).continuations.record_result(request.header.pid, transfer, call, result_size);
}

void TransferContext::record_failure(const Request& request) {
  // fuse_write_in begins with the same members.
  const auto input = request.get_argument<fuse_read_in>();
  const Direction direction = request.header.opcode == FUSE_READ ? Direction::kRead : Direction::kWrite;
  if (const auto state = ring_states_.find({input.fh, direction}); state != ring_states_.end())
    state->second.continuations.record_failure(request.header.pid, input.offset);
}

Status TransferContext::check_ring_call(const Request& request, const Transfer& transfer,
                                        const TransferCall& call) {
  if (!transfer.has_offset_defect) return {};
  if (get_ring_state(transfer).continuations.take_continuation(request.header.pid, transfer, call)) {
    session.count_event("refused_continuation_count");
    return make_error(EINTR);
  }
  if (!call.uses_ring_position) return {};
  return refuse_call(
      request, EINVAL,
      "the kernel does not advance the file position after an io_uring request with the offset "
      "-1; pass the offset");
}

}  // namespace gyrefs::fuse
