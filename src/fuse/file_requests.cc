#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "fuse/conversions.h"
#include "fuse/session.h"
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

Task<Reply> Session::open_existing_file(const Request& request) {
  const auto input = request.get_argument<fuse_open_in>();
  Attributes attributes{.inode = request.header.nodeid};
  CO_ASSIGN_OR_RETURN(const fuse_open_out output,
                      co_await open_file(attributes, input.flags, input.open_flags));
  co_return make_reply(output);
}

Task<Result<fuse_open_out>> Session::open_file(Attributes& attributes, uint32_t flags, uint32_t open_flags) {
  CO_ASSIGN_OR_RETURN(const FileHandle file, co_await call(&FileSystem::open, attributes.inode));
  const bool is_read_only = (flags & O_ACCMODE) == O_RDONLY;
  const uint64_t number = files_.add_file({file, is_read_only});
  if ((flags & O_TRUNC) != 0) {
    const Result<Attributes> truncated = co_await call(
        &FileSystem::set_attributes, file.inode,
        AttributeChanges{
            .size = 0, .modification_time = AttributeChanges::kCurrentTime, .has_write_access = true},
        Credentials{.keeps_set_id_bits = (open_flags & FUSE_OPEN_KILL_SUIDGID) == 0});
    if (!truncated.ok()) request_tasks_.spawn(release_file(number));
    CO_ASSIGN_OR_RETURN(attributes, truncated);
  }
  if (is_read_only && !std::exchange(is_refreshing_sizes_, true)) {
    background_tasks_.spawn(refresh_cached_sizes());
  }
  // Without FOPEN_KEEP_CACHE, each open drops the pages of the inode. PageCacheTracker relies on that.
  co_return fuse_open_out{.fh = number, .open_flags = FOPEN_DIRECT_IO | FOPEN_PARALLEL_DIRECT_WRITES};
}

Task<Reply> Session::flush_file(const Request& request) {
  const auto input = request.get_argument<fuse_flush_in>();
  CO_ASSIGN_OR_RETURN(const FileHandle file, files_.find_handle(input.fh));
  Status status = co_await call(&FileSystem::flush, file);
  const OpenFileTable::LockOwner owner{LockFamily::kFcntl, input.lock_owner};
  if (files_.remove_lock_owner(input.fh, owner)) {
    if (status.ok()) {
      status = co_await release_locks(file, owner);
    } else {
      background_tasks_.spawn(release_locks_in_background(file, owner));
    }
  }
  co_return make_empty_reply(status);
}

Task<Reply> Session::synchronize_file(const Request& request) {
  CO_ASSIGN_OR_RETURN(const FileHandle file, files_.find_handle(request.get_argument<fuse_fsync_in>().fh));
  co_return make_empty_reply(co_await call(&FileSystem::flush, file));
}

// The kernel discards the error of RELEASE.
Task<> Session::release_file(uint64_t number) {
  const Result<FileHandle> file = files_.find_handle(number);
  if (!file.ok()) co_return;
  // These owners are the open file description itself: the kernel sends no unlock for OFD and flock locks.
  const std::vector<OpenFileTable::LockOwner> owners = files_.remove_file(number);
  short_reads_.erase(number);
  if (!files_.is_open(file->inode)) pages_.forget_pages(file->inode);
  for (const OpenFileTable::LockOwner& owner : owners) (co_await release_locks(*file, owner)).IgnoreError();
  (co_await node_.run([file = *file](FileSystem& file_system) { return file_system.close(file); },
                      TimePoint::max()))
      .IgnoreError();
}

Task<Reply> Session::read_file(const Request& request) {
  const auto input = request.get_argument<fuse_read_in>();
  CO_ASSIGN_OR_RETURN(const FileHandle file, files_.find_handle(input.fh));
  const auto read = [this, file, input](bool use_token) {
    return call(use_token ? &FileSystem::read : &FileSystem::read_without_token, file, input.offset,
                input.size);
  };
  const Range range{input.offset, input.offset + input.size};
  // Only reads that fill the page cache lack a lock owner.
  if ((input.read_flags & FUSE_READ_LOCKOWNER) == 0)
    co_return co_await pages_.read_pages(file.inode, range, read);

  if (co_await is_continued_short_read(request.header.pid, input.fh, range)) {
    environment_.count_event("continued_short_read_count");
    co_return make_reply();
  }
  CO_ASSIGN_OR_RETURN(BufferList data, co_await read(true));
  const bool is_split =
      input.size == ShortReadTracker::get_max_read_size(environment_.config.atomic_write_size);
  short_reads_[input.fh].record_result(request.header.pid, range, get_total_size(data), is_split);
  co_return data;
}

Task<bool> Session::is_continued_short_read(uint32_t thread_id, uint64_t file_number, Range range) {
  const ShortReadTracker::Match match = short_reads_[file_number].take_match(thread_id, range);
  if (match == ShortReadTracker::Match::kNone) co_return false;
  // io_uring continues in the submitting thread, which may be in any system call or in none.
  const std::optional<SystemCall> call = co_await callers_.get_system_call(thread_id);
  co_return call ? !is_reading_call(*call, range.get_length())
                 : match == ShortReadTracker::Match::kOffsetAndSize;
}

Task<Reply> Session::write_file(const Request& request) {
  const auto input = request.get_argument<fuse_write_in>();
  CO_ASSIGN_OR_RETURN(const FileHandle file, files_.find_handle(input.fh));
  // The offset of an append is the kernel's cached size, which is stale if another node has written.
  const uint64_t call_flags = co_await callers_.get_write_flags(request.header.pid, input.offset);
  const bool is_append =
      (call_flags & RWF_APPEND) != 0 || ((input.flags & O_APPEND) != 0 && (call_flags & kNoAppendFlag) == 0);
  const Buffer& data = request.write_data;
  const Credentials caller = decode_credentials(request.header, false);
  CO_RETURN_IF_ERROR(co_await node_.run([=](FileSystem& file_system) -> Task<Status> {
    if ((input.write_flags & FUSE_WRITE_KILL_SUIDGID) != 0) {
      CO_RETURN_IF_ERROR(co_await file_system.clear_privileges(file, caller));
    }
    if (is_append) co_return (co_await file_system.append(file, data)).status();
    co_return co_await file_system.write(file, input.offset, data);
  }));
  co_return make_reply(fuse_write_out{.size = static_cast<uint32_t>(data.size())});
}

Task<Reply> Session::allocate_range(const Request& request) {
  const auto input = request.get_argument<fuse_fallocate_in>();
  CO_ASSIGN_OR_RETURN(const FileHandle file, files_.find_handle(input.fh));
  constexpr uint32_t kZeroingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((input.mode & ~(kZeroingModes | FALLOC_FL_KEEP_SIZE)) != 0) co_return make_error(EOPNOTSUPP);
  // FALLOCATE and COPY_FILE_RANGE have no flag for a caller without CAP_FSETID.
  if (request.header.uid != 0)
    CO_RETURN_IF_ERROR(
        co_await call(&FileSystem::clear_privileges, file, decode_credentials(request.header, false)));
  co_return make_empty_reply(
      co_await call(&FileSystem::allocate, file, Range{input.offset, input.offset + input.length},
                    (input.mode & kZeroingModes) != 0, (input.mode & FALLOC_FL_KEEP_SIZE) != 0));
}

Task<Reply> Session::seek_file(const Request& request) {
  const auto input = request.get_argument<fuse_lseek_in>();
  CO_ASSIGN_OR_RETURN(const FileHandle file, files_.find_handle(input.fh));
  if (input.whence != SEEK_DATA && input.whence != SEEK_HOLE) co_return make_error(EINVAL);
  if (input.offset > kMaxFileSize) co_return make_error(ENXIO);
  const SeekTarget target = input.whence == SEEK_DATA ? SeekTarget::kData : SeekTarget::kHole;
  CO_ASSIGN_OR_RETURN(const uint64_t offset, co_await call(&FileSystem::seek, file, input.offset, target));
  co_return make_reply(fuse_lseek_out{offset});
}

Task<Reply> Session::copy_file_range(const Request& request) {
  const auto input = request.get_argument<fuse_copy_file_range_in>();
  CO_ASSIGN_OR_RETURN(const FileHandle source, files_.find_handle(input.fh_in));
  CO_ASSIGN_OR_RETURN(const FileHandle target, files_.find_handle(input.fh_out));
  if (request.header.uid != 0)
    CO_RETURN_IF_ERROR(
        co_await call(&FileSystem::clear_privileges, target, decode_credentials(request.header, false)));
  const uint64_t length = std::min<uint64_t>(input.len, INT32_MAX);
  const uint64_t chunk_size = std::min(kCopyChunkSize, environment_.config.atomic_write_size);
  const TimePoint deadline = environment_.runtime.get_time() + kMaxCopyDuration;
  uint64_t copied_size = 0;
  do {
    const uint64_t offset = input.off_in + copied_size;
    const Range chunk{offset, offset + std::min(chunk_size, length - copied_size)};
    const Result<uint64_t> size = co_await copy_chunk(source, target, chunk, input.off_out + copied_size);
    if (!size.ok() && copied_size == 0) co_return size.status();
    copied_size += size.value_or(0);
    if (size.value_or(0) < chunk.get_length()) break;
  } while (copied_size < length && environment_.runtime.get_time() < deadline);
  co_return make_reply(fuse_write_out{.size = static_cast<uint32_t>(copied_size)});
}

Task<Result<uint64_t>> Session::copy_chunk(FileHandle source, FileHandle target, Range range,
                                           uint64_t target_offset) {
  co_return co_await node_.run([=, &runtime = environment_.runtime](
                                   FileSystem& file_system) -> Task<Result<uint64_t>> {
    CO_ASSIGN_OR_RETURN(const BufferList buffers,
                        co_await file_system.read(source, range.begin, range.get_length()));
    const Buffer data = co_await run_on_worker(runtime, [buffers] { return concatenate_buffers(buffers); });
    if (!data.is_empty()) CO_RETURN_IF_ERROR(co_await file_system.write(target, target_offset, data));
    co_return data.size();
  });
}

}  // namespace gyrefs::fuse
