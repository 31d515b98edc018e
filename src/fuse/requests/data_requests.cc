#include "fuse/requests/data_requests.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "fuse/channel/conversions.h"
#include "runtime/combinators.h"

namespace gyrefs::fuse {
namespace {

constexpr uint64_t kCopyChunkSize = 8 * kMiB;
// copy_file_range returns a short count after this time, because its caller cannot be killed meanwhile.
constexpr Duration kMaxCopyDuration = 2s;

}  // namespace

Task<Reply> DataRequests::read_file(const Request& request) {
  const auto input = request.get_argument<fuse_read_in>();
  CO_ASSIGN_OR_RETURN(const fs::FileHandle file, context_.files.find_handle(input.fh));
  co_return co_await reader_.read_file(request, file);
}

Task<Reply> DataRequests::write_file(Request& request) {
  CO_RETURN_IF_ERROR(co_await writer_.write_file(request));
  co_return make_reply(fuse_write_out{.size = request.get_argument<fuse_write_in>().size});
}

bool DataRequests::continues_write(const Request& request) const {
  return request.header.opcode == FUSE_WRITE &&
         std::ranges::count(transfers_.split_calls.list_writing_threads(), request.header.pid) > 0;
}

Task<Reply> DataRequests::allocate_range(const Request& request) {
  const auto input = request.get_argument<fuse_fallocate_in>();
  CO_ASSIGN_OR_RETURN(const fs::FileHandle file, context_.files.find_handle(input.fh));
  request.node->size.may_be_unstable = true;
  constexpr uint32_t kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((input.mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) co_return make_error(EOPNOTSUPP);
  const Range range{input.offset, input.offset + input.length};
  const bool keeps_size = (input.mode & FALLOC_FL_KEEP_SIZE) != 0;
  const uint64_t generation = request.node->size.get_generation();
  if ((input.mode & kZeroingModes) != 0)
    CO_RETURN_IF_ERROR(
        co_await context_.change_contents(request, &fs::FileSystem::allocate, file, range, true, true));
  if ((input.mode & FALLOC_FL_PUNCH_HOLE) == 0)
    CO_RETURN_IF_ERROR(co_await context_.change_contents(request, &fs::FileSystem::allocate, file, range,
                                                         false, keeps_size));
  if (!keeps_size)
    CO_RETURN_IF_ERROR(
        co_await context_.cache.finish_extension(request, request.node, generation, range.end));
  co_return make_reply();
}

Task<Reply> DataRequests::seek_file(const Request& request) {
  const auto input = request.get_argument<fuse_lseek_in>();
  CO_ASSIGN_OR_RETURN(const fs::FileHandle file, context_.files.find_handle(input.fh));
  if (input.whence != SEEK_DATA && input.whence != SEEK_HOLE) co_return make_error(EINVAL);
  if (input.offset > fs::kMaxFileSize) co_return make_error(ENXIO);
  const fs::SeekTarget target = input.whence == SEEK_DATA ? fs::SeekTarget::kData : fs::SeekTarget::kHole;
  CO_ASSIGN_OR_RETURN(const uint64_t offset,
                      co_await context_.call(request, &fs::FileSystem::seek, file, input.offset, target));
  co_return make_reply(fuse_lseek_out{offset});
}

Task<Reply> DataRequests::copy_file_range(const Request& request) {
  const auto input = request.get_argument<fuse_copy_file_range_in>();
  CO_ASSIGN_OR_RETURN(const fs::FileHandle source, context_.files.find_handle(input.fh_in));
  CO_ASSIGN_OR_RETURN(const fs::FileHandle target, context_.files.find_handle(input.fh_out));
  const NodeReference target_node = context_.nodes.find_node(input.nodeid_out);
  target_node->size.may_be_unstable = true;
  CO_ASSIGN_OR_RETURN(const uint64_t length, co_await get_copy_length(request));
  // A chunk is held as it was read, and in one buffer.
  CO_ASSIGN_OR_RETURN(
      const UserMemory::Permit permit,
      co_await transfers_.memory.acquire(
          request.header.uid, 2 * std::min<uint64_t>(input.len, kCopyChunkSize), request.deadline));
  const uint64_t generation = target_node->size.get_generation();
  const TimePoint deadline = context_.runtime.get_time() + kMaxCopyDuration;
  uint64_t copied_size = 0;
  do {
    const uint64_t offset = input.off_in + copied_size;
    const Range chunk{offset, offset + std::min(kCopyChunkSize, length - copied_size)};
    const Result<uint64_t> size =
        co_await copy_chunk(request, source, target, chunk, input.off_out + copied_size);
    if (!size.ok() && copied_size == 0) co_return size.status();
    copied_size += size.value_or(0);
    if (size.value_or(0) < chunk.get_length()) break;
  } while (copied_size < length && context_.runtime.get_time() < deadline);
  if (copied_size > 0) {
    CO_RETURN_IF_ERROR(co_await context_.cache.finish_extension(request, target_node, generation,
                                                                input.off_out + copied_size));
  }
  co_return make_reply(fuse_write_out{.size = static_cast<uint32_t>(copied_size)});
}

// The kernel cuts the caller's length at its cached size, and the reply cannot exceed the result. If that
// size was obsolete and the file is longer, the copy would end where the file never has. It then fails with
// EINTR.
Task<Result<uint64_t>> DataRequests::get_copy_length(const Request& request) {
  constexpr size_t kLengthArgumentIndex = 4;
  const auto input = request.get_argument<fuse_copy_file_range_in>();
  const uint64_t length = std::min<uint64_t>(input.len, INT32_MAX);
  if (!context_.cache.has_had_obsolete_size(*request.node, input.off_in + length)) co_return length;
  CO_ASSIGN_OR_RETURN(const fs::Attributes attributes,
                      co_await context_.call(request, &fs::FileSystem::get_attributes, request.inode));
  if (attributes.size <= input.off_in + length) co_return Range{input.off_in, attributes.size}.get_length();
  const Result<SystemCall> call =
      co_await context_.callers.inspect_caller(request, std::mem_fn(&CallerThread::get_system_call));
  if (!call.ok() || call->number != SYS_copy_file_range || call->arguments[kLengthArgumentIndex] == length)
    co_return length;
  context_.cache.record_size(request.inode, attributes.generation, attributes.size);
  CO_RETURN_IF_ERROR(co_await context_.cache.synchronize_readers(request.inode, request.deadline));
  context_.count_event("refused_copy_count");
  co_return make_error(EINTR);
}

Task<Result<uint64_t>> DataRequests::copy_chunk(const Request& request, fs::FileHandle source,
                                                fs::FileHandle target, Range range, uint64_t target_offset) {
  CO_ASSIGN_OR_RETURN(const BufferList buffers, co_await context_.call(request, &fs::FileSystem::read, source,
                                                                       range.begin, range.get_length()));
  const Buffer data =
      co_await run_on_worker(context_.runtime, [buffers] { return concatenate_buffers(buffers); });
  if (!data.is_empty()) {
    CO_RETURN_IF_ERROR(co_await context_.change_contents(request, &fs::FileSystem::write, target,
                                                         target_offset, data, fs::WriteMode::kOverwrite));
  }
  co_return data.size();
}

}  // namespace gyrefs::fuse
