#include <unistd.h>

#include "fuse/requests/file_reopener.h"
#include "runtime/combinators.h"

namespace gyrefs::fuse {
namespace {

Task<Reply> read_page_data(const HandlerContext& context, const Request& request) {
  const auto input = request.get_argument<fuse_read_in>();
  if (request.node->has_unclaimed_program)
    co_return make_error(EIO, "the running program may have been overwritten");
  CO_ASSIGN_OR_RETURN(const fs::FileHandle file, context.files.find_handle(input.fh));
  CO_RETURN_IF_ERROR(co_await context.cache.wait_for_resumption(request.inode, request.deadline));
  if (const std::optional<uint64_t> limit = context.cache.get_page_read_limit(*request.node)) {
    const Range range{input.offset, input.offset + input.size};
    co_return co_await context.call(request, &fs::FileSystem::read_below_size, file, range, *limit);
  }
  CO_ASSIGN_OR_RETURN(BufferList data,
                      co_await context.call(request, &fs::FileSystem::read, file, input.offset, input.size));
  // KernelCache replaces an obsolete size that the file has outgrown, and the announcement may still be in
  // transit.
  if (context.cache.may_reach_obsolete_size(*request.node, input.offset + get_total_size(data))) {
    context.count_event("probe_page_read_at_obsolete_size");
    CO_ASSIGN_OR_RETURN(const fs::Attributes attributes,
                        co_await context.call(request, &fs::FileSystem::get_attributes, request.inode));
    request.node->record_size(attributes);
  }
  co_return data;
}

// Returns the reply to a `transfer` of an unknown call, which has found `data`. See ShortReadTracker.
Task<Reply> verify_continuation(const HandlerContext& context, const Request& request,
                                const Transfer& transfer, fs::FileHandle file, BufferList data,
                                uint64_t max_buffer_count) {
  const auto earlier_reads =
      context.calls.get_short_reads(transfer).take_continued_reads(request.header.pid, transfer);
  if (get_total_size(data) == 0) co_return data;
  uint64_t offset = transfer.offset;
  for (const auto& read : earlier_reads) offset = std::min(offset, read.range.begin);
  const uint64_t size = transfer.offset + transfer.size - offset;
  if (!earlier_reads.empty()) {
    CO_ASSIGN_OR_RETURN(data, co_await context.call(request, &fs::FileSystem::read, file, offset, size));
  }
  const auto get_data_from = [&](uint64_t begin) {
    std::deque buffers(data.begin(), data.end());
    BufferList skipped_buffers;
    move_leading_bytes(buffers, begin - offset, skipped_buffers);
    return BufferList(buffers.begin(), buffers.end());
  };
  BufferList reply = get_data_from(transfer.offset);
  if (get_total_size(reply) == 0) co_return reply;
  // io_uring reports the count of the earlier requests instead of this error.
  if (!std::ranges::all_of(earlier_reads, [&](const auto& read) {
        return read.is_prefix_of(get_data_from(read.range.begin));
      })) {
    if (co_await context.calls.may_continue_short_read(request, transfer)) {
      context.count_event("refused_continuation_count");
      co_return make_error(EINTR);
    }
    offset = transfer.offset;
    data = reply;
  }
  if (get_total_size(reply) < transfer.size)
    context.calls.get_short_reads(transfer).record_short_read(request.header.pid, transfer, offset, data,
                                                              max_buffer_count);
  co_return reply;
}

// All requests of a call whose size is known get their data from one FileSystem::read.
Task<Reply> begin_read(const HandlerContext& context, const Request& request, const Transfer& transfer) {
  CO_ASSIGN_OR_RETURN(const fs::FileHandle file, context.files.find_handle(transfer.file_number));
  std::optional<Reply> result;

  // Only a short read or its continuation can have a result that depends on the call.
  const bool defers_inspection =
      transfer.is_self_contained() &&
      !context.calls.get_short_reads(transfer).may_continue_read(request.header.pid, transfer);
  // A small request is nearly always a whole call, so it is read during the inspection.
  TaskGroup early_read(context.runtime);
  const bool reads_early = !defers_inspection && transfer.size < UserMemory::kMinCountedSize;
  if (reads_early) {
    early_read.spawn(internal::store_result(
        context.call(request, &fs::FileSystem::read, file, transfer.offset, transfer.size), result));
  }
  TransferCall call = make_kernel_call(transfer);
  if (!defers_inspection) {
    CO_ASSIGN_OR_RETURN(call, co_await context.calls.identify_call(request, transfer));
  }
  const uint64_t size = call.size.value_or(transfer.size);
  CO_ASSIGN_OR_RETURN(UserMemory::Permit permit, co_await context.calls.get_user_memory().acquire(
                                                     request.header.uid, size, request.deadline));
  co_await early_read.join();
  if (!reads_early || size != transfer.size)
    result = co_await context.call(request, &fs::FileSystem::read, file, transfer.offset, size);
  CO_ASSIGN_OR_RETURN(BufferList data, std::move(result).value());
  if (defers_inspection && get_total_size(data) > 0 && get_total_size(data) < transfer.size) {
    CO_ASSIGN_OR_RETURN(call, co_await context.calls.identify_call(request, transfer));
  }

  if (size <= transfer.size || get_total_size(data) < transfer.size) {
    context.calls.record_result(request, transfer, call, get_total_size(data));
    if (call.size || !context.calls.may_advance_ring_offset(transfer)) co_return data;
    co_return co_await verify_continuation(context, request, transfer, file, std::move(data),
                                           call.max_buffer_count);
  }
  SplitCall split{.first_transfer = transfer,
                  .call = std::make_shared<TransferCall>(std::move(call)),
                  .data = std::deque(data.begin(), data.end()),
                  .permit = std::move(permit)};
  data = split.take_data(transfer.size).value();
  context.calls.add_split_call(request, std::move(split));
  co_return data;
}

}  // namespace

// A further request does not wait for `reopener`: after its failure, the call would return a short count.
Task<Reply> handle_read(const HandlerContext& context, Request& request, FileReopener& reopener) {
  const Transfer transfer = context.calls.make_transfer(request);
  if (std::optional<Reply> reply = co_await context.calls.continue_read(request, transfer))
    co_return *std::move(reply);
  co_return co_await reopener.run_request(request, [&] { return begin_read(context, request, transfer); });
}

Task<Reply> handle_lseek(const HandlerContext& context, const Request& request) {
  const auto input = request.get_argument<fuse_lseek_in>();
  CO_ASSIGN_OR_RETURN(const fs::FileHandle file, context.files.find_handle(input.fh));
  if (input.whence != SEEK_DATA && input.whence != SEEK_HOLE) co_return make_error(EINVAL);
  if (input.offset > fs::kMaxFileSize) co_return make_error(ENXIO);
  const fs::SeekTarget target = input.whence == SEEK_DATA ? fs::SeekTarget::kData : fs::SeekTarget::kHole;
  CO_ASSIGN_OR_RETURN(const uint64_t offset,
                      co_await context.call(request, &fs::FileSystem::seek, file, input.offset, target));
  co_return make_reply(fuse_lseek_out{offset});
}

// If the daemon stops after the check below, the supervisor fails the READ, and the kernel refuses the reply.
Task<Reply> handle_page_read(const HandlerContext& context, Request& request, SharedState& state,
                             FileReopener& reopener) {
  const auto input = request.get_argument<fuse_read_in>();
  const ExactSizePin pin = request.node->exact_size_pins.add_pin();
  // The pages are locked while the file is reopened, so that wait is part of the pending READ.
  const auto read = [&] {
    return reopener.run_request(request, [&] { return read_page_data(context, request); });
  };
  while (!context.tasks->is_cancelled()) {
    CO_ASSIGN_OR_RETURN(BufferList data, co_await context.cache.read_pages(
                                             request, {input.offset, input.offset + input.size}, read));
    if (get_total_size(data) < input.size) state.record_short_page(request.node->id, request.inode);
    request.slot->set_replying(true);
    const bool has_lease = context.runtime.get_time() < state.get_lease_end();
    // A supervisor can set a marker just after a renewal.
    if (has_lease && !remove_size_markers(context, state, reopener)) co_return data;
    request.slot->set_replying(false);
  }
  co_return make_error(ENOTCONN);
}

bool remove_size_markers(const HandlerContext& context, SharedState& state, FileReopener& reopener) {
  reopener.start_reopening();
  const std::vector<NodeId> node_ids = state.take_marked_nodes();
  if (node_ids.empty()) return false;
  std::set<NodeId> readable_ids;
  for (const auto& [number, file] : context.files.get_files()) {
    if (file.read_node != nullptr && file.incarnation == context.node.get_incarnation())
      readable_ids.insert(file.read_node->id);
  }
  for (const NodeId id : node_ids) {
    const NodeReference node = context.entries.find_node(id);
    if (node == nullptr) continue;
    context.cache.remove_size_marker(node, node->reader_count == 0 || readable_ids.contains(id));
  }
  return true;
}

}  // namespace gyrefs::fuse
