#include <absl/strings/numbers.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include "fuse/conversions.h"
#include "fuse/inspection_query.h"
#include "fuse/query.h"
#include "fuse/session.h"

namespace gyrefs::fuse {
namespace {

constexpr Duration kSizeRefreshInterval = 1s;

Status check_attribute_namespace(std::string_view name) {
  return name.starts_with("user.") ? Status() : make_error(EOPNOTSUPP);
}

// Fails with EIO if `file` belongs to an earlier incarnation.
Task<Status> check_handle(FileSystem& file_system, FileHandle file) {
  co_return (co_await file_system.read(file, 0, 0)).status();
}

}  // namespace

Task<Reply> Session::get_attributes(const Request& request) {
  const auto input = request.get_argument<fuse_getattr_in>();
  Attributes attributes;
  if ((input.getattr_flags & FUSE_GETATTR_FH) == 0) {
    CO_ASSIGN_OR_RETURN(attributes, co_await call(&FileSystem::get_attributes, request.header.nodeid));
  } else {
    CO_ASSIGN_OR_RETURN(const FileHandle file, files_.find_handle(input.fh));
    CO_ASSIGN_OR_RETURN(attributes, co_await get_file_attributes(file));
    // lseek(SEEK_END) uses the cached size, and the kernel ignores this reply if another one overlaps it.
    co_await pages_.raise_cached_size(file.inode, attributes.size);
  }
  co_return make_reply(encode_attributes(attributes));
}

Task<Result<Attributes>> Session::get_file_attributes(FileHandle file) {
  co_return co_await node_.run([file](FileSystem& file_system) -> Task<Result<Attributes>> {
    CO_RETURN_IF_ERROR(co_await check_handle(file_system, file));
    co_return co_await file_system.get_attributes(file.inode);
  });
}

Task<Reply> Session::set_attributes(const Request& request) {
  const auto input = request.get_argument<fuse_setattr_in>();
  const InodeId inode = request.header.nodeid;
  const AttributeChanges changes = decode_attribute_changes(input);
  const Credentials caller = decode_credentials(request.header, (input.valid & FATTR_KILL_SUIDGID) == 0);
  std::optional<FileHandle> file;
  if (changes.size && (input.valid & FATTR_FH) != 0) {
    CO_ASSIGN_OR_RETURN(file, files_.find_handle(input.fh));
    if (!co_await is_requested_truncation(request, input.size)) {
      environment_.count_event("refused_truncation_count");
      co_return make_error(EPERM);
    }
  }
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await node_.run([=](FileSystem& file_system) -> Task<Result<Attributes>> {
                        if (file) CO_RETURN_IF_ERROR(co_await check_handle(file_system, *file));
                        co_return co_await file_system.set_attributes(inode, changes, caller);
                      }));
  co_return make_reply(encode_attributes(attributes));
}

// After a failed asynchronous write, the kernel truncates the file to its cached size, with a request that
// equals that of ftruncate. That would destroy what other nodes have written since.
Task<bool> Session::is_requested_truncation(const Request& request, uint64_t size) {
  const std::optional<SystemCall> call = co_await callers_.get_system_call(request.header.pid);
  if (call && call->number == SYS_ftruncate) co_return call->arguments[1] == size;
  if (call && call->number == SYS_io_submit) co_return false;
  co_return request.follows_capability_check;
}

// Asynchronous reads and sendfile stop at the cached size without a request.
Task<> Session::refresh_cached_sizes() {
  std::map<InodeId, uint64_t> previous_sizes;
  do {
    co_await environment_.runtime.sleep_for(kSizeRefreshInterval);
    std::map<InodeId, uint64_t> sizes;
    for (const auto& [number, file] : files_.get_files()) {
      if (file.is_read_only) sizes[file.handle.inode] = 0;
    }
    for (auto& [inode, size] : sizes) {
      const Result<Attributes> attributes = co_await call(&FileSystem::get_attributes, inode);
      if (attributes.ok()) size = attributes->size;
      if (size != previous_sizes[inode]) co_await pages_.raise_cached_size(inode, size);
    }
    previous_sizes = std::move(sizes);
  } while (
      std::ranges::any_of(files_.get_files(), [](const auto& file) { return file.second.is_read_only; }));
  is_refreshing_sizes_ = false;
}

Task<Reply> Session::get_extended_attribute(const Request& request) {
  const auto input = request.get_argument<fuse_getxattr_in>();
  const std::string name = request.get_string(sizeof(input));
  if (name == kStatisticsAttribute) {
    co_return make_sized_reply(format_statistics(environment_.metrics), input.size);
  }
  if (uint64_t offset = 0; name.starts_with(kInspectionAttributePrefix) &&
                           absl::SimpleAtoi(name.substr(kInspectionAttributePrefix.size()), &offset)) {
    const InodeId inode = request.header.nodeid;
    CO_ASSIGN_OR_RETURN(const auto inspection, co_await call(&FileSystem::inspect_file, inode, offset));
    co_return make_sized_reply(format_inspection(inode, inspection), input.size);
  }
  CO_RETURN_IF_ERROR(check_attribute_namespace(name));
  CO_ASSIGN_OR_RETURN(const std::string value,
                      co_await call(&FileSystem::get_extended_attribute, request.header.nodeid, name));
  co_return make_sized_reply(value, input.size);
}

Task<Reply> Session::list_extended_attributes(const Request& request) {
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                      co_await call(&FileSystem::list_extended_attributes, request.header.nodeid));
  std::string list;
  for (const std::string& name : names) list.append(name).push_back('\0');
  co_return make_sized_reply(list, request.get_argument<fuse_getxattr_in>().size);
}

Task<Reply> Session::set_extended_attribute(const Request& request) {
  const bool is_removal = request.header.opcode == FUSE_REMOVEXATTR;
  const std::string name = request.get_string(is_removal ? 0 : FUSE_COMPAT_SETXATTR_IN_SIZE);
  CO_RETURN_IF_ERROR(check_attribute_namespace(name));
  std::optional<std::string> value;
  ExtendedAttributeMode mode = ExtendedAttributeMode::kReplace;
  if (!is_removal) {
    value = request.get_bytes(FUSE_COMPAT_SETXATTR_IN_SIZE + name.size() + 1);
    const uint32_t flags = request.get_argument<fuse_setxattr_in>().flags;
    if ((flags & XATTR_REPLACE) == 0) mode = ExtendedAttributeMode::kCreateOrReplace;
    if ((flags & XATTR_CREATE) != 0) mode = ExtendedAttributeMode::kCreate;
  }
  co_return make_empty_reply(co_await call(&FileSystem::set_extended_attribute, request.header.nodeid, name,
                                           value, mode, decode_credentials(request.header)));
}

Task<Reply> Session::get_space_usage() {
  CO_ASSIGN_OR_RETURN(const SpaceUsage usage, co_await call(&FileSystem::get_space_usage));
  // Inode counts of 0 mean that there is no fixed limit.
  co_return make_reply(fuse_statfs_out{.st = {.blocks = usage.total_bytes / kSectorSize,
                                              .bfree = usage.free_bytes / kSectorSize,
                                              .bavail = usage.free_bytes / kSectorSize,
                                              .bsize = kSectorSize,
                                              .namelen = kMaxNameLength,
                                              .frsize = kSectorSize}});
}

}  // namespace gyrefs::fuse
