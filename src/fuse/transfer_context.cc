#include "fuse/transfer_context.h"

namespace gyrefs::fuse {

Task<Result<TransferCall>> TransferContext::identify_call(const Request& request, Transfer transfer) {
  // Before Linux 5.7, execve holds a lock that the inspection needs. The flag is the kernel's __FMODE_EXEC.
  constexpr uint32_t kExecutionFlag = 0x20;
  if (request.header.opcode == FUSE_READ &&
      (request.get_argument<fuse_read_in>().flags & kExecutionFlag) != 0)
    co_return TransferCall{.interface = Interface::kKernel, .size = transfer.size};
  // The offset -1 does no harm until a second request uses the same position.
  const std::pair key(transfer.file_number, transfer.direction);
  const auto previous = replaced_entry_offsets_.find(key);
  transfer.repeats_replaced_entry =
      previous != replaced_entry_offsets_.end() && previous->second == transfer.offset;
  Result<TransferCall> call = co_await session.callers.inspect_caller(
      request, [transfer](const CallerThread& thread) { return fuse::identify_call(thread, transfer); });
  if (call.ok() && call->has_replaced_entry) replaced_entry_offsets_[key] = transfer.offset;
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
    replaced_entry_offsets_.erase({number, direction});
}

Status TransferContext::refuse_call(const Request& request, int error_number, std::string_view reason) {
  session.count_event("refused_call_count");
  if (logged_reasons_.emplace(reason).second) {
    session.logger.warn("refused a call of thread {} on inode {}: {}", request.header.pid, request.inode,
                        reason);
  }
  return make_error(error_number, reason);
}

Status TransferContext::check_ring_call(const Request& request, const TransferCall& call) {
  if (call.has_hidden_ring)
    return refuse_call(request, EOPNOTSUPP, "io_uring requests are atomic only from Linux 5.12 on");
  if (!call.uses_ring_position) return {};
  return refuse_call(
      request, EINVAL,
      "the kernel does not advance the file position after an io_uring request with the offset "
      "-1; pass the offset");
}

}  // namespace gyrefs::fuse
