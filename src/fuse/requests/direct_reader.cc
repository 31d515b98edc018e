#include "fuse/requests/direct_reader.h"

namespace gyrefs::fuse {

Task<Reply> DirectReader::read_file(const Request& request, fs::FileHandle file) {
  const auto input = request.get_argument<fuse_read_in>();
  const Transfer transfer{.direction = Direction::kRead,
                          .file_number = input.fh,
                          .inode_number = request.inode,
                          .offset = input.offset,
                          .size = input.size,
                          .limit = context_.limit,
                          .has_offset_defect = context_.has_offset_defect(input.flags)};
  const uint32_t thread_id = request.header.pid;
  if (const auto split = context_.split_calls.find_call(thread_id, transfer)) {
    const Result<bool> is_same_call = co_await context_.confirm_call(request, *split, transfer);
    // After an error, the call returns the bytes of its earlier requests.
    if (!is_same_call.ok()) split->data.reset();
    if (is_same_call.value_or(true)) co_return continue_call(thread_id, *split, transfer.size);
  }
  co_return co_await begin_call(request, file, transfer);
}

Task<Reply> DirectReader::begin_call(const Request& request, fs::FileHandle file, Transfer transfer) {
  const uint32_t thread_id = request.header.pid;
  // A small request is nearly always a whole call, so it is read during the inspection.
  std::optional<Reply> result;
  TaskGroup early_read(context_.session.runtime);
  const bool reads_early = transfer.size < UserMemory::kMinCountedSize;
  if (reads_early) {
    early_read.spawn(internal::store_result(
        context_.session.call(request, &fs::FileSystem::read, file, transfer.offset, transfer.size), result));
  }
  CO_ASSIGN_OR_RETURN(TransferCall call, co_await context_.identify_call(request, transfer));
  CO_RETURN_IF_ERROR(context_.check_ring_call(request, transfer, call));

  const uint64_t size = call.size.value_or(transfer.size);
  CO_ASSIGN_OR_RETURN(UserMemory::Permit permit,
                      co_await context_.memory.acquire(request.header.uid, size, request.deadline));
  co_await early_read.join();
  if (!reads_early || size != transfer.size) {
    result = co_await context_.session.call(request, &fs::FileSystem::read, file, transfer.offset, size);
  }
  CO_ASSIGN_OR_RETURN(BufferList data, std::move(result).value());
  if (const uint64_t result_size = get_total_size(data);
      size <= transfer.size || result_size < transfer.size) {
    context_.record_result(request, transfer, call, result_size);
    co_return data;
  }
  SplitCall split{.first_transfer = transfer,
                  .call = std::make_shared<TransferCall>(std::move(call)),
                  .data = std::deque(data.begin(), data.end()),
                  .permit = std::move(permit)};
  data = split.take_data(transfer.size).value();
  context_.split_calls.add_call(thread_id, std::move(split));
  co_return data;
}

Reply DirectReader::continue_call(uint32_t thread_id, SplitCall& split, uint64_t size) {
  std::optional<BufferList> data = split.take_data(size);
  const uint64_t result_size = data ? get_total_size(*data) : 0;
  if (result_size < size || split.get_remaining_size() == 0) context_.split_calls.remove_call(thread_id);
  if (!data) return make_error(EIO, "the requests of a split read took too long");
  return *std::move(data);
}

}  // namespace gyrefs::fuse
