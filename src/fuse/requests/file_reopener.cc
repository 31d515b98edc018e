#include "fuse/requests/file_reopener.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "fuse/channel/query.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace gyrefs::fuse {
namespace {

// A correction under the inode lock then continues in the background.
constexpr Duration kInodeLockWaitTimeout = 1s;

// Returns the file that a READ, LSEEK, GETATTR, GETLK, FLUSH or FSYNC names.
std::optional<uint64_t> find_file_number(const Request& request) {
  if (request.has_opcode(FUSE_GETATTR)) {
    const auto input = request.get_argument<fuse_getattr_in>();
    return (input.getattr_flags & FUSE_GETATTR_FH) != 0 ? std::optional(input.fh) : std::nullopt;
  }
  // The argument of each begins with the member fh.
  if (request.has_opcode(FUSE_READ, FUSE_LSEEK, FUSE_GETLK, FUSE_FLUSH, FUSE_FSYNC))
    return request.get_argument<uint64_t>();
  return std::nullopt;
}

// Returns the source of a LINK or the target directory of a RENAME, or else 0. The target of a copy has a
// handle.
NodeId find_second_node_id(const Request& request) {
  if (request.has_opcode(FUSE_LINK)) return request.get_argument<fuse_link_in>().oldnodeid;
  return request.has_opcode(FUSE_RENAME, FUSE_RENAME2) ? request.get_argument<fuse_rename_in>().newdir : 0;
}

// After ESTALE, the kernel looks up the path again. Reads and writes get the EIO of their handle instead.
bool is_stale(const Request& request, const NodeReference& second_node) {
  if (second_node != nullptr && second_node->is_of_other_history) return true;
  return request.node->is_of_other_history &&
         (S_ISDIR(request.node->attributes.mode) ||
          request.has_opcode(FUSE_OPEN, FUSE_GETATTR, FUSE_SETATTR, FUSE_READLINK, FUSE_GETXATTR,
                             FUSE_LISTXATTR, FUSE_SETXATTR, FUSE_REMOVEXATTR));
}

Task<Status> fail_after_interrupt(Event& cancellation) {
  co_await cancellation.wait();
  co_return make_error(EINTR);
}

}  // namespace

RequestClass classify_request(const Request& request) {
  // A refresh may wait for an agent.
  if (request.is_from_agent) return RequestClass::kImmediate;
  switch (request.header.opcode) {
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
    case FUSE_FLUSH:
      return RequestClass::kImmediate;
    case FUSE_SETLK:
    case FUSE_SETLKW:
      return request.get_argument<fuse_lk_in>().lk.type == F_UNLCK ? RequestClass::kImmediate
                                                                   : RequestClass::kChange;
    case FUSE_GETXATTR:
      return request.is_capability_check() ||
                     request.get_string(sizeof(fuse_getxattr_in)) == kStatisticsAttribute
                 ? RequestClass::kImmediate
                 : RequestClass::kQuery;
    case FUSE_READ:  // A direct read stores the data for the further requests of its call.
      return request.slot != nullptr ? RequestClass::kQuery : RequestClass::kChange;
    case FUSE_GETATTR:
    case FUSE_LSEEK:
    case FUSE_LISTXATTR:
    case FUSE_READDIR:
    case FUSE_READLINK:
    case FUSE_STATFS:
    case FUSE_GETLK:
      return RequestClass::kQuery;
    default:
      return RequestClass::kChange;
  }
}

void FileReopener::fail_files_of_other_history() {
  const uint64_t change_count = context_.node.get_history_change_count();
  if (std::exchange(history_change_count_, change_count) == change_count) return;
  incarnation_ = kNoIncarnation;
  context_.entries.get_directories().retire_nodes_of_other_history();
  // The numbers of incarnations can recur too.
  for (const auto& entry : context_.files.get_files()) {
    OpenFileTable::OpenFile& file = *context_.files.find_file(entry.first);
    file.can_be_reopened = false;
    file.incarnation = file.handle.incarnation = kNoIncarnation;
    file.announcement_handle.reset();
  }
}

void FileReopener::start_reopening() {
  fail_files_of_other_history();
  const Incarnation incarnation = context_.node.get_incarnation();
  if (std::exchange(incarnation_, incarnation) == incarnation) return;
  for (const InodeId inode : context_.files.list_inodes()) {
    if (!select_files(inode).empty() && jobs_.emplace(inode, std::make_shared<Event>()).second)
      tasks_.spawn(run_job(inode));
  }
}

std::shared_ptr<Event> FileReopener::find_job(const Request& request) {
  start_reopening();
  auto job = jobs_.find(request.inode);
  if (job == jobs_.end() && request.has_opcode(FUSE_COPY_FILE_RANGE)) {
    const NodeId target_id = request.get_argument<fuse_copy_file_range_in>().nodeid_out;
    job = jobs_.find(context_.entries.find_node(target_id)->attributes.inode);
  }
  return job == jobs_.end() ? nullptr : job->second;
}

Task<bool> FileReopener::wait_for_refresh(const Request& request, TimePoint deadline) {
  while (const std::shared_ptr<Event> finished = find_job(request)) {
    if (!co_await finished->wait_until(deadline)) co_return false;
  }
  co_return true;
}

Task<Status> FileReopener::admit_request(const Request& request) {
  CO_RETURN_IF_ERROR(co_await context_.lock_holders.admit_request(request));
  const NodeReference second_node = context_.entries.find_node(find_second_node_id(request));
  const auto has_unverified_inode = [&] {
    return request.node->has_unverified_inode ||
           (second_node != nullptr && second_node->has_unverified_inode);
  };
  // The history can change during each of these waits.
  do {
    fail_files_of_other_history();
    if (is_stale(request, second_node)) co_return make_error(ESTALE);
    if (has_unverified_inode()) {
      DirectoryTracker& directories = context_.entries.get_directories();
      CO_RETURN_IF_ERROR(co_await directories.verify_inode(request.node, request.deadline));
      CO_RETURN_IF_ERROR(co_await directories.verify_inode(second_node, request.deadline));
    }
    if (!co_await wait_for_refresh(request,
                                   request.cancellation != nullptr ? TimePoint::max() : request.deadline))
      co_return make_error(EIO, "the file was not refreshed in time after a lapse or an expulsion");
  } while (has_unverified_inode() || is_stale(request, second_node));
  co_return Status();
}

Task<Status> FileReopener::admit_lock_wait(Request& request) {
  const Status status = co_await run_until_first(context_.runtime, admit_request(request),
                                                 fail_after_interrupt(*request.cancellation));
  if (!has_error(status, EIO))
    request.deadline = context_.runtime.get_time() + context_.config.operation_timeout;
  co_return status;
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

bool FileReopener::should_repeat(const Request& request, const Reply& reply) const {
  const bool is_query = classify_request(request) == RequestClass::kQuery;
  const std::optional<uint64_t> number = find_file_number(request);
  if (reply.ok() || !number) return is_query;
  // A descriptor that has failed for good does not wait for the next incarnation.
  const OpenFileTable::OpenFile* const file = context_.files.find_file(*number);
  return file != nullptr && (file->can_be_reopened || (is_query && !is_failed_file(*number)));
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
    const bool is_usable_writer = file.node_id != 0 && !is_failed_file(number);
    return (file.incarnation == incarnation && incarnation != kNoIncarnation) ||
           !(file.can_be_reopened || needs_announcements || is_usable_writer);
  });
  return numbers;
}

Task<> FileReopener::run_job(InodeId inode) {
  Backoff backoff(context_.runtime, kPeerRetry);
  while (!select_files(inode).empty()) {
    const Incarnation session = context_.node.get_session();
    const Status status = co_await refresh_inode(inode);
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
  jobs_.extract(inode).mapped()->set();
}

// Sends the same messages and notifications for any number of files.
Task<Status> FileReopener::refresh_inode(InodeId inode) {
  fs::Node& node = context_.node;
  const auto get_incarnation = [&node](fs::FileSystem&) -> Task<Result<Incarnation>> {
    co_return node.get_incarnation();
  };
  // If this incarnation ends during the later steps, select_files returns the files again.
  CO_ASSIGN_OR_RETURN(const Incarnation incarnation, co_await node.run(get_incarnation, TimePoint::max()));
  const std::vector<uint64_t> numbers = select_files(inode);
  if (numbers.empty()) co_return Status();
  context_.count_event("refreshed_inode_count");

  Result<fs::FileClaim> claim = fs::FileClaim();
  if (std::ranges::any_of(numbers, [&](uint64_t number) {
        const OpenFileTable::OpenFile& file = *context_.files.find_file(number);
        return file.is_executed && file.can_be_reopened;
      })) {
    claim = co_await node.call(TimePoint::max(), &fs::FileSystem::claim_file, inode, fs::FileUse::kExecute);
    if (!claim.ok() && !has_error(claim, ETXTBSY)) co_return claim.status();
  }
  std::vector<std::optional<fs::FileHandle>> new_handles(numbers.size());
  std::vector<Task<Status>> renewals;
  renewals.reserve(numbers.size());
  for (size_t index = 0; index < numbers.size(); ++index)
    renewals.push_back(renew_handle(numbers[index], new_handles[index]));
  Status status;
  for (const Status& result : co_await collect_all(context_.runtime, std::move(renewals)))
    status.Update(result);

  Result<fs::Attributes> attributes = fs::Attributes();
  if (status.ok()) {
    attributes = co_await node.call(TimePoint::max(), &fs::FileSystem::get_attributes, inode);
  } else {
    attributes = status;
  }
  // The supervisor has dropped the pages, unless it was stopped too.
  co_await context_.cache.invalidate_pages(inode, kWholeRange);
  fail_files_of_other_history();
  std::set<NodeReference> read_nodes;
  for (size_t index = 0; index < numbers.size(); ++index) {
    OpenFileTable::OpenFile* const file = context_.files.find_file(numbers[index]);
    if (file != nullptr && attributes.ok()) {
      record_refresh(*file, new_handles[index], claim, *attributes);
      file->incarnation = incarnation;
      if (file->read_node != nullptr) read_nodes.insert(file->read_node);
    } else if (new_handles[index]) {
      tasks_.spawn(ignore_status(node.call(TimePoint::max(), &fs::FileSystem::close, *new_handles[index])));
    }
  }
  if (!attributes.ok()) co_return attributes.status();
  // The handle of a directory has no node id.
  context_.entries.record_acls(
      inode, attributes->permission_version,
      {attributes->mode, attributes->user_id, attributes->group_id, attributes->access_acl},
      attributes->default_acl);
  for (const NodeReference& read_node : read_nodes) context_.cache.resume_announcements(read_node);
  tasks_.spawn(correct_attributes(*attributes));
  co_return Status();
}

Task<Status> FileReopener::renew_handle(uint64_t number, std::optional<fs::FileHandle>& new_handle) {
  fs::Node& node = context_.node;
  OpenFileTable::OpenFile* file = context_.files.find_file(number);
  if (file == nullptr || (file->read_node == nullptr && !file->can_be_reopened)) co_return Status();
  const fs::FileHandle handle = file->get_newest_handle();
  if (handle.incarnation == node.get_session()) {
    // With this cause, a flush sends no message unless the file has buffered writes.
    const Status status = co_await node.call(TimePoint::max(), &fs::FileSystem::flush, handle,
                                             fs::FlushCause::kSynchronousWrite);
    file = context_.files.find_file(number);
    if (status.ok() || file == nullptr) co_return Status();
    file->handle.incarnation = kNoIncarnation;
  }
  const fs::OpenMode mode = file->read_node != nullptr ? fs::OpenMode::kReadable : fs::OpenMode::kUnreadable;
  CO_ASSIGN_OR_RETURN(new_handle,
                      co_await node.call(TimePoint::max(), &fs::FileSystem::open, handle.inode, mode));
  co_return Status();
}

void FileReopener::record_refresh(OpenFileTable::OpenFile& file, std::optional<fs::FileHandle> new_handle,
                                  const Result<fs::FileClaim>& claim, const fs::Attributes& attributes) {
  const fs::FileHandle handle = new_handle.value_or(file.get_newest_handle());
  // A program does not continue with a file that has been or is being written.
  // An open that is still in progress has not stored its content time.
  const bool has_changed = file.has_exact_size && attributes.content_time != file.content_time;
  if (file.is_executed && (!claim.ok() || has_changed)) {
    context_.count_event("overwritten_program_count");
    file.can_be_reopened = false;
    file.handle.incarnation = kNoIncarnation;
    file.claim.reset();
  }
  if (file.can_be_reopened) {
    if (file.is_executed) file.claim = *claim;
    context_.count_event("reopened_file_count");
    file.handle = handle;
  } else if (file.handle.incarnation != handle.incarnation) {
    file.announcement_handle = handle;
  }
  if (const NodeReference node = context_.entries.find_node(file.node_id))
    node->record_attributes(attributes);
}

// Replaces the notices of a truncation and of a chown, which omit a lapsed node. Requests do not wait for it,
// because their threads may hold the kernel locks that it needs.
Task<> FileReopener::correct_attributes(fs::Attributes attributes) {
  KernelCache& cache = context_.cache;
  const Semaphore::Permit permit = co_await correction_slots_.acquire();
  co_await cache.update_permissions(
      attributes.inode, attributes.permission_version,
      {attributes.mode, attributes.user_id, attributes.group_id, attributes.access_acl});
  if (!S_ISREG(attributes.mode)) co_return;
  co_await cache.update_size(attributes.inode, attributes.generation, attributes.size);
  co_await cache.correct_size_between_writes(attributes.inode,
                                             context_.runtime.get_time() + kInodeLockWaitTimeout);
}

}  // namespace gyrefs::fuse
