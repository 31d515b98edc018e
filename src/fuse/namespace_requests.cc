#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>

#include "fuse/conversions.h"
#include "fuse/session.h"

namespace gyrefs::fuse {
namespace {

// How long a file stays alive for the requests that follow its lookup.
constexpr Duration kRetentionDuration = 2s;

// True if `user_id` may open the file with `flags` whatever the groups and capabilities of the caller.
bool is_permitted_to_owner(const Attributes& attributes, uint32_t user_id, uint32_t flags) {
  uint32_t required_bits = (flags & O_ACCMODE) == O_WRONLY ? 0 : S_IRUSR;
  if ((flags & O_ACCMODE) != O_RDONLY || (flags & O_TRUNC) != 0) required_bits |= S_IWUSR;
  return attributes.user_id == user_id && (attributes.mode & required_bits) == required_bits;
}

bool has_error(const Status& status, int error_number) { return get_error_number(status) == error_number; }

}  // namespace

Task<Reply> Session::look_up_entry(const Request& request) {
  const InodeId directory = request.header.nodeid;
  CO_ASSIGN_OR_RETURN(Attributes attributes,
                      co_await call(&FileSystem::lookup, directory, request.get_string()));
  const auto retry = retained_lookup_counts_.find(request.header.pid);
  if (retry != retained_lookup_counts_.end() && S_ISREG(attributes.mode)) {
    if (--retry->second == 0) retained_lookup_counts_.erase(retry);
    CO_ASSIGN_OR_RETURN(attributes, co_await look_up_and_retain(directory, request.get_string()));
  }
  co_return make_reply(encode_entry(attributes));
}

// Another node can replace a file between its LOOKUP and its OPEN. The kernel retries after ESTALE, but only
// once, so the file of the second attempt must stay alive.
Task<Result<Attributes>> Session::look_up_and_retain(InodeId directory, std::string name) {
  environment_.count_event("probe_lookup_after_stale_inode");
  const auto handle = std::make_shared<std::optional<FileHandle>>();
  Result<Attributes> result = co_await node_.run([=](FileSystem& file_system) -> Task<Result<Attributes>> {
    while (true) {
      CO_ASSIGN_OR_RETURN(Attributes attributes, co_await file_system.lookup(directory, name));
      if (!S_ISREG(attributes.mode)) co_return attributes;
      const Result<FileHandle> file = co_await file_system.open(attributes.inode);
      if (has_error(file.status(), ESTALE)) continue;
      CO_ASSIGN_OR_RETURN(*handle, file);
      co_return attributes;
    }
  });
  if (*handle) background_tasks_.spawn(close_after_delay(files_.add_file({**handle})));
  co_return result;
}

Task<> Session::close_after_delay(uint64_t number) {
  co_await environment_.runtime.sleep_for(kRetentionDuration);
  co_await release_file(number);
}

Task<Reply> Session::create_entry(const Request& request, std::string name, NewInode properties) {
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await call(&FileSystem::create, request.header.nodeid, name, properties,
                                    decode_credentials(request.header)));
  co_return make_reply(encode_entry(attributes));
}

Task<Reply> Session::create_and_open_file(const Request& request) {
  const auto input = request.get_argument<fuse_create_in>();
  const InodeId directory = request.header.nodeid;
  const std::string name = request.get_string(sizeof(input));
  const NewInode properties{.mode = S_IFREG | (input.mode & ALLPERMS)};
  const TimePoint deadline = environment_.runtime.get_time() + environment_.config.operation_timeout;
  // An iteration is repeated if another node removes the file meanwhile.
  while (environment_.runtime.get_time() < deadline) {
    uint32_t flags = input.flags & ~O_TRUNC;
    Result<Attributes> attributes =
        co_await call(&FileSystem::create, directory, name, properties, decode_credentials(request.header));
    if (has_error(attributes.status(), EEXIST) && (input.flags & O_EXCL) == 0) {
      environment_.count_event("probe_create_found_existing_file");
      flags = input.flags;
      attributes = co_await call(&FileSystem::lookup, directory, name);
      if (has_error(attributes.status(), ENOENT)) continue;
      // The kernel checks no permission on a file that it takes to be new. After ESTALE it resolves the path
      // again, and opens the existing file with all checks.
      if (attributes.ok() &&
          !(S_ISREG(attributes->mode) && is_permitted_to_owner(*attributes, request.header.uid, flags))) {
        co_return make_error(ESTALE);
      }
    }
    if (!attributes.ok()) co_return attributes.status();
    const Result<fuse_open_out> file = co_await open_file(*attributes, flags, input.open_flags);
    if (has_error(file.status(), ESTALE)) continue;
    if (!file.ok()) co_return file.status();
    co_return make_reply(encode_entry(*attributes), *file);
  }
  co_return make_error(EIO);
}

Task<Reply> Session::link_entry(const Request& request) {
  const auto input = request.get_argument<fuse_link_in>();
  CO_ASSIGN_OR_RETURN(const Attributes attributes,
                      co_await call(&FileSystem::link, input.oldnodeid, request.header.nodeid,
                                    request.get_string(sizeof(input)), decode_credentials(request.header)));
  co_return make_reply(encode_entry(attributes));
}

Task<Reply> Session::rename_entry(const Request& request, size_t argument_size) {
  const auto input = request.get_argument<fuse_rename2_in>();
  const uint32_t flags = argument_size == sizeof(input) ? input.flags : 0;
  if (flags != 0 && flags != RENAME_NOREPLACE && flags != RENAME_EXCHANGE) co_return make_error(EINVAL);
  const RenameMode mode = flags == RENAME_NOREPLACE  ? RenameMode::kNoReplace
                          : flags == RENAME_EXCHANGE ? RenameMode::kExchange
                                                     : RenameMode::kReplace;
  const std::string source_name = request.get_string(argument_size);
  co_return make_empty_reply(co_await call(
      &FileSystem::rename, request.header.nodeid, source_name, input.newdir,
      request.get_string(argument_size + source_name.size() + 1), mode, decode_credentials(request.header)));
}

// The handle only keeps the inode alive after its removal.
Task<Reply> Session::open_directory(const Request& request) {
  CO_ASSIGN_OR_RETURN(const FileHandle directory, co_await call(&FileSystem::open, request.header.nodeid));
  co_return make_reply(fuse_open_out{.fh = files_.add_file({directory})});
}

Task<Reply> Session::read_directory(const Request& request) {
  const auto input = request.get_argument<fuse_read_in>();
  const size_t max_count = input.size / FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + 1);
  CO_ASSIGN_OR_RETURN(
      const std::vector<DirectoryEntry> entries,
      co_await call(&FileSystem::read_directory, request.header.nodeid, input.offset, max_count));
  co_return BufferList{Buffer::copy_from(encode_directory_entries(entries, input.size))};
}

Task<Reply> Session::read_symlink(const Request& request) {
  CO_ASSIGN_OR_RETURN(const std::string target,
                      co_await call(&FileSystem::read_symlink, request.header.nodeid));
  co_return BufferList{Buffer::copy_from(target)};
}

}  // namespace gyrefs::fuse
