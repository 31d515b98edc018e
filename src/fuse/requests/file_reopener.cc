#include "fuse/requests/file_reopener.h"

#include <sys/syscall.h>

#include "runtime/backoff.h"

namespace gyrefs::fuse {

void FileReopener::start_reopening() {
  const Incarnation incarnation = context_.node.get_incarnation();
  if (std::exchange(incarnation_, incarnation) == incarnation) return;
  for (const InodeId inode : context_.files.list_inodes()) {
    if (!select_files(inode).empty() && jobs_.insert(inode).second) tasks_.spawn(run_job(inode));
  }
}

bool FileReopener::has_failed_files(const Request& request) const {
  return request.has_opcode(FUSE_SETATTR, FUSE_SETXATTR, FUSE_REMOVEXATTR) &&
         std::ranges::any_of(context_.files.list_files(request.inode),
                             std::bind_front(&FileReopener::is_failed_file, this));
}

bool FileReopener::is_failed_file(uint64_t number) const {
  const OpenFileTable::OpenFile* const file = context_.files.find_file(number);
  return file != nullptr && file->handle.incarnation != context_.node.get_session();
}

Task<Status> FileReopener::refuse_descriptor_call(const Request& request) {
  static constexpr std::array kDescriptorCalls{SYS_fchmod, SYS_fchown, SYS_fsetxattr, SYS_fremovexattr};
  const Result<SystemCall> call = co_await context_.calls.get_system_call(request);
  // futimens is utimensat without a path.
  const bool takes_descriptor = call.ok() && (std::ranges::count(kDescriptorCalls, call->number) > 0 ||
                                              (call->number == SYS_utimensat && call->arguments[1] == 0));
  if (!takes_descriptor) co_return Status();
  const auto get_file_number =
      [descriptor = static_cast<int>(call->arguments[0]),
       file = context_.lock_holders.identify_file(request.inode)](const CallerThread& thread) {
        return DescriptorCopies().get_file_number(thread.get_id(), descriptor, file);
      };
  const Result<uint64_t> number = co_await context_.calls.inspect_caller(request, get_file_number);
  const bool is_failed = number.ok()
                             ? is_failed_file(*number)
                             : std::ranges::all_of(context_.files.list_files(request.inode),
                                                   std::bind_front(&FileReopener::is_failed_file, this));
  co_return is_failed ? make_error(EIO, "the descriptor predates an expulsion") : Status();
}

bool FileReopener::is_repeatable(const Request& request) const {
  const auto is_usable = [&](uint64_t number) {
    return context_.files.find_file(number)->can_be_reopened ||
           (request.slot != nullptr && !is_failed_file(number));
  };
  return request.has_opcode(FUSE_READ, FUSE_GETATTR, FUSE_LSEEK, FUSE_READDIR, FUSE_FLUSH, FUSE_FSYNC) &&
         context_.runtime.get_time() < request.deadline &&
         std::ranges::any_of(context_.files.list_files(request.inode), is_usable);
}

std::vector<uint64_t> FileReopener::select_files(InodeId inode) {
  OpenFileTable& files = context_.files;
  const Incarnation incarnation = context_.node.get_incarnation();
  std::vector<uint64_t> numbers = files.list_files(inode);
  for (const uint64_t number : numbers) {
    OpenFileTable::OpenFile& file = *files.find_file(number);
    if (file.is_executed && !file.can_be_reopened)
      file.read_node->has_unclaimed_program = file.read_node->is_superseded = true;
  }
  // Any reply with attributes replaces kSizeMarker, so a file whose reads fail must watch the size too.
  std::erase_if(numbers, [&](uint64_t number) {
    const OpenFileTable::OpenFile& file = *files.find_file(number);
    const bool needs_announcements = file.read_node != nullptr;
    return (file.incarnation == incarnation && incarnation != kNoIncarnation) ||
           !(file.can_be_reopened || needs_announcements);
  });
  return numbers;
}

Task<> FileReopener::run_job(InodeId inode) {
  Backoff backoff(context_.runtime, kPeerRetry);
  for (std::vector<uint64_t> numbers; !(numbers = select_files(inode)).empty();) {
    const Incarnation session = context_.node.get_session();
    Status status;
    for (const uint64_t number : numbers) {
      if (status.ok()) status = co_await reopen_file(number);
    }
    if (status.ok()) continue;
    if (session == kNoIncarnation || session != context_.node.get_session()) {
      co_await backoff.wait_for_retry();
      continue;
    }
    context_.logger.info("inode {}: cannot reopen it after the expulsion: {}", inode, status.ToString());
    for (const uint64_t number : select_files(inode))
      context_.files.find_file(number)->can_be_reopened = false;
    break;
  }
  jobs_.erase(inode);
  job_finished_.notify_all();
}

Task<std::optional<fs::FileHandle>> FileReopener::find_inherited_handle(uint64_t number) {
  const OpenFileTable::OpenFile* const old_file = context_.files.find_file(number);
  if (old_file == nullptr) co_return std::nullopt;
  const fs::FileHandle handle = old_file->get_newest_handle();
  if (handle.incarnation != context_.node.get_session()) co_return std::nullopt;
  const Status status =
      co_await context_.node.call(TimePoint::max(), &fs::FileSystem::flush, handle, fs::FlushCause::kClose);
  if (status.ok()) co_return handle;
  if (OpenFileTable::OpenFile* const file = context_.files.find_file(number))
    file->handle.incarnation = kNoIncarnation;
  co_return std::nullopt;
}

Task<Status> FileReopener::reopen_file(uint64_t number) {
  const std::optional<fs::FileHandle> inherited_handle = co_await find_inherited_handle(number);
  const OpenFileTable::OpenFile* const old_file = context_.files.find_file(number);
  if (old_file == nullptr) co_return Status();
  const InodeId inode = old_file->handle.inode;
  const NodeReference node = old_file->read_node;
  const fs::OpenMode mode = node != nullptr ? fs::OpenMode::kReadable : fs::OpenMode::kUnreadable;
  fs::Node& cluster_node = context_.node;
  Result<fs::FileClaim> claim = fs::FileClaim();
  if (old_file->is_executed && old_file->can_be_reopened) {
    claim = co_await cluster_node.call(TimePoint::max(), &fs::FileSystem::claim_file, inode,
                                       fs::FileUse::kExecute);
    if (!claim.ok() && !has_error(claim, ETXTBSY)) co_return claim.status();
  }
  fs::FileHandle handle = inherited_handle.value_or(fs::FileHandle());
  if (!inherited_handle) {
    CO_ASSIGN_OR_RETURN(handle,
                        co_await cluster_node.call(TimePoint::max(), &fs::FileSystem::open, inode, mode));
  }
  const Incarnation incarnation = cluster_node.get_incarnation();
  const Result<fs::Attributes> attributes =
      co_await cluster_node.call(TimePoint::max(), &fs::FileSystem::get_attributes, inode);
  // The supervisor has dropped the pages, unless it was stopped too.
  co_await context_.cache.invalidate_pages(inode, kWholeRange);
  OpenFileTable::OpenFile* const file = context_.files.find_file(number);
  if (file == nullptr || !attributes.ok()) {
    if (!inherited_handle)
      (co_await cluster_node.call(TimePoint::max(), &fs::FileSystem::close, handle)).IgnoreError();
    co_return attributes.status();
  }
  // A program does not continue with a file that has been or is being written.
  if (file->is_executed && (!claim.ok() || attributes->content_time != file->content_time)) {
    context_.count_event("overwritten_program_count");
    file->can_be_reopened = false;
    file->handle.incarnation = kNoIncarnation;
    file->claim.reset();
  }
  if (file->can_be_reopened) {
    file->claim = *std::move(claim);
    context_.count_event("reopened_file_count");
    file->handle = handle;
  } else if (file->handle.incarnation != handle.incarnation) {
    file->announcement_handle = handle;
  }
  file->incarnation = handle.incarnation == cluster_node.get_session() ? incarnation : kNoIncarnation;
  if (node == nullptr) co_return Status();
  node->record_attributes(*attributes);
  context_.cache.resume_announcements(node);
  co_return Status();
}

}  // namespace gyrefs::fuse
