#include "fuse/data_requests.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "fuse/conversions.h"
#include "runtime/combinators.h"

namespace gyrefs::fuse {
namespace {

// RWF_NOAPPEND of Linux 6.9, which older headers lack.
constexpr uint64_t kNoAppendFlag = 0x20;
constexpr uint64_t kCopyChunkSize = 8 * kMiB;
// copy_file_range returns a short count after this time, because its caller cannot be killed meanwhile.
constexpr Duration kMaxCopyDuration = 2s;

// True if `call` can be the cause of a READ of `size` bytes without io_uring.
bool is_reading_call(const SystemCall& call, uint64_t size) {
  if (call.number == SYS_read || call.number == SYS_pread64) return call.arguments[2] >= size;
  return call.number == SYS_readv || call.number == SYS_preadv || call.number == SYS_preadv2 ||
         call.number == SYS_io_submit;
}

}  // namespace

Task<Reply> DataRequests::read_file(const Request& request) {
  const auto input = request.get_argument<fuse_read_in>();
  CO_ASSIGN_OR_RETURN(const FileHandle file, context_.files.find_handle(input.fh));
  const auto read = [this, &request, file, input](bool use_token) {
    return context_.call(request, use_token ? &FileSystem::read : &FileSystem::read_without_token, file,
                         input.offset, input.size);
  };
  const Range range{input.offset, input.offset + input.size};
  // Only reads that fill the page cache lack a lock owner.
  if ((input.read_flags & FUSE_READ_LOCKOWNER) == 0)
    co_return co_await context_.cache.read_pages(request.node, range, read);

  if (co_await is_continued_short_read(request.header.pid, input.fh, range)) {
    context_.count_event("continued_short_read_count");
    co_return make_reply();
  }
  CO_ASSIGN_OR_RETURN(BufferList data, co_await read(true));
  const bool is_split = input.size == ShortReadTracker::get_max_read_size(context_.config.atomic_write_size);
  short_reads_[input.fh].record_result(request.header.pid, range, get_total_size(data), is_split);
  co_return data;
}

Task<bool> DataRequests::is_continued_short_read(uint32_t thread_id, uint64_t file_number, Range range) {
  const ShortReadTracker::Match match = short_reads_[file_number].take_match(thread_id, range);
  if (match == ShortReadTracker::Match::kNone) co_return false;
  // io_uring continues in the submitting thread, which may be in any system call or in none.
  const std::optional<SystemCall> call = co_await context_.callers.get_system_call(thread_id);
  co_return call ? !is_reading_call(*call, range.get_length())
                 : match == ShortReadTracker::Match::kOffsetAndSize;
}

Task<Reply> DataRequests::write_file(Request& request) {
  const auto input = request.get_argument<fuse_write_in>();
  CO_ASSIGN_OR_RETURN(const FileHandle file, context_.files.find_handle(input.fh));
  // The offset of an append is the kernel's cached size, which is stale if another node has written.
  const uint64_t call_flags = co_await context_.callers.get_write_flags(request.header.pid, input.offset);
  const bool is_append =
      (call_flags & RWF_APPEND) != 0 || ((input.flags & O_APPEND) != 0 && (call_flags & kNoAppendFlag) == 0);
  const Buffer& data = request.write_data;
  if ((input.write_flags & FUSE_WRITE_KILL_SUIDGID) != 0) {
    CO_RETURN_IF_ERROR(co_await context_.call_as_caller(request, {.keeps_set_id_bits = false},
                                                        &FileSystem::clear_privileges, file));
  }
  const uint64_t generation = request.node->size.get_generation();
  CO_RETURN_IF_ERROR(co_await context_.run(request, [=](FileSystem& file_system) -> Task<Status> {
    if (is_append) co_return (co_await file_system.append(file, data)).status();
    co_return co_await file_system.write(file, input.offset, data);
  }));
  co_await context_.cache.finish_extension(request, request.node, generation, input.offset + data.size());
  co_return make_reply(fuse_write_out{.size = static_cast<uint32_t>(data.size())});
}

Task<Reply> DataRequests::allocate_range(const Request& request) {
  const auto input = request.get_argument<fuse_fallocate_in>();
  CO_ASSIGN_OR_RETURN(const FileHandle file, context_.files.find_handle(input.fh));
  constexpr uint32_t kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((input.mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) co_return make_error(EOPNOTSUPP);
  CO_RETURN_IF_ERROR(co_await context_.call_as_caller(request, {}, &FileSystem::clear_privileges, file));
  const Range range{input.offset, input.offset + input.length};
  const bool keeps_size = (input.mode & FALLOC_FL_KEEP_SIZE) != 0;
  const uint64_t generation = request.node->size.get_generation();
  CO_RETURN_IF_ERROR(co_await context_.call(request, &FileSystem::allocate, file, range,
                                            (input.mode & kZeroingModes) != 0, keeps_size));
  if (!keeps_size) co_await context_.cache.finish_extension(request, request.node, generation, range.end);
  co_return make_reply();
}

Task<Reply> DataRequests::seek_file(const Request& request) {
  const auto input = request.get_argument<fuse_lseek_in>();
  CO_ASSIGN_OR_RETURN(const FileHandle file, context_.files.find_handle(input.fh));
  if (input.whence != SEEK_DATA && input.whence != SEEK_HOLE) co_return make_error(EINVAL);
  if (input.offset > kMaxFileSize) co_return make_error(ENXIO);
  const SeekTarget target = input.whence == SEEK_DATA ? SeekTarget::kData : SeekTarget::kHole;
  CO_ASSIGN_OR_RETURN(const uint64_t offset,
                      co_await context_.call(request, &FileSystem::seek, file, input.offset, target));
  co_return make_reply(fuse_lseek_out{offset});
}

Task<Reply> DataRequests::copy_file_range(const Request& request) {
  const auto input = request.get_argument<fuse_copy_file_range_in>();
  CO_ASSIGN_OR_RETURN(const FileHandle source, context_.files.find_handle(input.fh_in));
  CO_ASSIGN_OR_RETURN(const FileHandle target, context_.files.find_handle(input.fh_out));
  CO_RETURN_IF_ERROR(co_await context_.call_as_caller(request, {}, &FileSystem::clear_privileges, target));
  const NodeReference target_node = context_.nodes.find_node(input.nodeid_out);
  const uint64_t generation = target_node->size.get_generation();
  const uint64_t length = std::min<uint64_t>(input.len, INT32_MAX);
  const uint64_t chunk_size = std::min(kCopyChunkSize, context_.config.atomic_write_size);
  const TimePoint deadline = context_.runtime.get_time() + kMaxCopyDuration;
  uint64_t copied_size = 0;
  do {
    const uint64_t offset = input.off_in + copied_size;
    const Range chunk{offset, offset + std::min(chunk_size, length - copied_size)};
    const Result<uint64_t> size =
        co_await copy_chunk(request, source, target, chunk, input.off_out + copied_size);
    if (!size.ok() && copied_size == 0) co_return size.status();
    copied_size += size.value_or(0);
    if (size.value_or(0) < chunk.get_length()) break;
  } while (copied_size < length && context_.runtime.get_time() < deadline);
  if (copied_size > 0) {
    co_await context_.cache.finish_extension(request, target_node, generation, input.off_out + copied_size);
  }
  co_return make_reply(fuse_write_out{.size = static_cast<uint32_t>(copied_size)});
}

Task<Result<uint64_t>> DataRequests::copy_chunk(const Request& request, FileHandle source, FileHandle target,
                                                Range range, uint64_t target_offset) {
  co_return co_await context_.run(
      request, [=, &runtime = context_.runtime](FileSystem& file_system) -> Task<Result<uint64_t>> {
        CO_ASSIGN_OR_RETURN(const BufferList buffers,
                            co_await file_system.read(source, range.begin, range.get_length()));
        const Buffer data =
            co_await run_on_worker(runtime, [buffers] { return concatenate_buffers(buffers); });
        if (!data.is_empty()) CO_RETURN_IF_ERROR(co_await file_system.write(target, target_offset, data));
        co_return data.size();
      });
}

}  // namespace gyrefs::fuse
