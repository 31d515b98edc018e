#include "fuse/requests/direct_writer.h"

#include <fcntl.h>

namespace gyrefs::fuse {
namespace {

// The bytes that identify a write while it waits for memory.
constexpr size_t kRetainedPrefixSize = 4 * kKiB;
// Several threads copy a split call from its caller (journal/split-calls.md).
constexpr uint64_t kMaxCopyPartCount = 4;
constexpr uint64_t kMinCopyPartSize = kMiB;

void drop_data(Transfer& transfer) {
  transfer.data = Buffer::copy_from(transfer.data.get_view().substr(0, kRetainedPrefixSize));
}

}  // namespace

Task<Status> DirectWriter::write_file(Request& request) {
  const auto input = request.get_argument<fuse_write_in>();
  CO_RETURN_IF_ERROR(context_.session.files.find_handle(input.fh));
  Transfer transfer{.direction = Direction::kWrite,
                    .file_number = input.fh,
                    .inode_number = request.inode,
                    .offset = input.offset,
                    .size = request.write_data.size(),
                    .limit = context_.limit,
                    .has_offset_defect = context_.has_offset_defect(input.flags),
                    .data = std::exchange(request.write_data, {}),
                    .has_append_descriptor = (input.flags & O_APPEND) != 0,
                    .may_be_append = may_be_cached_size(request, input.offset)};
  const uint64_t end = transfer.offset + transfer.size;
  const uint64_t generation = request.node->size.get_generation();
  CO_ASSIGN_OR_RETURN(std::optional<CommittedCall> committed, co_await continue_call(request, transfer));
  if (!committed) {
    CO_ASSIGN_OR_RETURN(committed, co_await begin_call(request, std::move(transfer)));
  }
  // The offset of such an append precedes a truncation, even if the request has arrived after that.
  const bool is_excessive = committed->corrected_position.value_or(end) < end;
  CO_RETURN_IF_ERROR(co_await context_.session.cache.finish_extension(request, request.node, generation, end,
                                                                      committed->corrected_position));
  if (!is_excessive) request.node->size.record_locked_size(generation, end);
  co_return Status();
}

auto DirectWriter::begin_call(const Request& request, Transfer transfer) -> Task<Result<CommittedCall>> {
  // A user who is at the bound gets the data copied again later.
  std::optional<UserMemory::Permit> permit = context_.memory.try_acquire(request.header.uid, transfer.size);
  if (!permit) drop_data(transfer);
  CO_ASSIGN_OR_RETURN(TransferCall identified, co_await context_.identify_call(request, transfer));
  const auto call = std::make_shared<const TransferCall>(std::move(identified));
  CO_RETURN_IF_ERROR(check_call(request, transfer, *call));

  // An io_uring entry with RWF_APPEND may be a finished one, unless the offset confirms the flag.
  if (!call->size && call->is_append == true && !transfer.has_append_descriptor && !transfer.may_be_append)
    co_return co_await refuse_possible_append(request);

  const uint64_t size = call->size.value_or(transfer.size);
  Buffer data = transfer.data;
  if (size > data.size()) {
    data = {};
    drop_data(transfer);
    permit.reset();
    CO_ASSIGN_OR_RETURN(permit, co_await context_.memory.acquire(request.header.uid, size, request.deadline));
    CO_ASSIGN_OR_RETURN(data, co_await copy_call_data(request, call));
  }
  CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> position,
                      co_await commit_data(request, transfer, call->is_append, data));
  if (!call->size) context_.record_result(request, transfer, *call, size);
  if (size > transfer.size) {
    context_.split_calls.add_call(request.header.pid,
                                  {.first_transfer = transfer,
                                   .call = call,
                                   .corrected_position = position,
                                   .finished_size = transfer.size,
                                   .data = std::deque{data.get_slice(transfer.size, size - transfer.size)},
                                   .permit = *std::move(permit)});
  }
  co_return CommittedCall{position};
}

auto DirectWriter::continue_call(const Request& request, Transfer transfer)
    -> Task<Result<std::optional<CommittedCall>>> {
  const std::shared_ptr<SplitCall> split = context_.split_calls.find_call(request.header.pid, transfer);
  if (split == nullptr) co_return std::nullopt;
  const auto has_committed_bytes = [committed = split->take_data(transfer.size), data = transfer.data] {
    return committed && committed->at(0).get_view() == data.get_view();
  };
  if (split->get_remaining_size() == 0) context_.split_calls.remove_call(request.header.pid);
  if (!(transfer.size <= kMaxInlineRequestSize
            ? has_committed_bytes()
            : co_await run_on_worker(context_.session.runtime, has_committed_bytes))) {
    // Another thread has changed the buffer since the copy, or the call has ended early.
    CO_ASSIGN_OR_RETURN(const bool is_same_call, co_await context_.confirm_call(request, *split, transfer));
    if (!is_same_call) co_return std::nullopt;
  }
  co_return CommittedCall{split->corrected_position};
}

Status DirectWriter::check_call(const Request& request, const Transfer& transfer, const TransferCall& call) {
  RETURN_IF_ERROR(context_.check_ring_call(request, transfer, call));
  // The append of another node could come between its requests.
  if (call.is_append.value_or(transfer.has_append_descriptor) && call.may_be_split(transfer)) {
    return context_.refuse_call(
        request, EMSGSIZE,
        "an append may exceed the kernel's request size, and its caller uses io_uring "
        "or cannot be inspected");
  }
  if (transfer.data.size() < transfer.size && call.buffers.empty()) {
    return context_.refuse_call(request, ENOMEM,
                                "the user's reads and writes in progress exceed the memory bound");
  }
  return {};
}

Task<Result<Buffer>> DirectWriter::copy_call_data(const Request& request,
                                                  std::shared_ptr<const TransferCall> call) {
  const Buffer data = Buffer::allocate(call->size.value());
  const uint64_t part_size = std::max(kMinCopyPartSize, divide_rounding_up(data.size(), kMaxCopyPartCount));
  std::vector<Task<Result<size_t>>> copies;
  for (uint64_t offset = 0; offset < data.size(); offset += part_size) {
    const Buffer part = data.get_slice(offset, std::min(part_size, data.size() - offset));
    copies.push_back(
        context_.session.callers.inspect_caller(request, [call, offset, part](const CallerThread& thread) {
          return thread.read_memory(skip_bytes(call->buffers, offset), {part.data(), part.size()});
        }));
  }
  uint64_t copied_size = 0;
  for (const Result<size_t>& size : co_await collect_all(context_.session.runtime, std::move(copies))) {
    if (!size.ok()) co_return make_error(EIO, "cannot copy the data of a write from the caller");
    copied_size += *size;
  }
  if (copied_size < data.size()) co_return make_error(EFAULT);
  co_return data;
}

Task<Result<std::optional<uint64_t>>> DirectWriter::commit_data(const Request& request,
                                                                const Transfer& transfer,
                                                                std::optional<bool> is_append, Buffer data) {
  const SessionContext& session = context_.session;
  const auto input = request.get_argument<fuse_write_in>();
  CO_ASSIGN_OR_RETURN(const fs::FileHandle file, session.files.find_handle(input.fh));
  if (is_append.value_or(transfer.has_append_descriptor)) {
    CO_ASSIGN_OR_RETURN(const uint64_t offset,
                        co_await session.change_contents(request, &fs::FileSystem::append, file, data));
    co_return offset + data.size();
  }
  if (!is_append && is_size_marker(input.offset))
    co_return make_error(EIO, "a write of unknown flags has taken its offset from kSizeMarker");
  // An unknown call can have RWF_APPEND, and its offset is then the kernel's cached size.
  const fs::WriteMode mode =
      !is_append && transfer.may_be_append ? fs::WriteMode::kOnlyUnwritten : fs::WriteMode::kOverwrite;
  const Status status =
      co_await session.change_contents(request, &fs::FileSystem::write, file, input.offset, data, mode);
  if (has_error(status, EEXIST)) co_return co_await refuse_possible_append(request);
  if (!status.ok()) co_return status;
  co_return std::nullopt;
}

// With the true size in the kernel, a repetition of the call is unambiguous.
Task<Status> DirectWriter::refuse_possible_append(const Request& request) {
  const SessionContext& session = context_.session;
  CO_ASSIGN_OR_RETURN(const fs::Attributes attributes,
                      co_await session.call(request, &fs::FileSystem::get_attributes, request.inode));
  CachedSize& size = request.node->size;
  size.record_size(attributes.generation, attributes.size);
  CO_RETURN_IF_ERROR(co_await session.cache.synchronize_size(request.node, request.deadline));
  size.record_locked_size(attributes.generation, size.get_lower_bound());
  co_return context_.refuse_call(request, EINTR,
                                 "a write would overwrite data of another node, and the daemon cannot find "
                                 "out whether its call has RWF_APPEND");
}

bool DirectWriter::may_be_cached_size(const Request& request, uint64_t offset) const {
  if (is_size_marker(offset)) return true;
  // The current lower bound may have risen after the kernel chose the offset.
  const CachedSize& size = request.node->size;
  const uint64_t opening_size =
      context_.session.files.get_files().at(request.get_argument<fuse_write_in>().fh).minimum_cached_size;
  const uint64_t lower_bound =
      std::max(size.get_locked_size(), std::min(opening_size, size.get_lower_bound()));
  return offset >= lower_bound && offset <= size.get_upper_bound();
}

}  // namespace gyrefs::fuse
