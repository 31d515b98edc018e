#include "fs/metanode/directory.h"

#include <sys/stat.h>

#include "fs/snapshot/version_writer.h"

namespace gyrefs::fs {

Task<Result<OptionalEntry>> find_entry(const LockedInode& directory, std::string name) {
  if (!directory.is_live()) co_return make_error(ENOENT);
  if (!S_ISDIR(directory.record.mode())) co_return make_error(ENOTDIR);
  if (directory.record.link_count() == 0) co_return make_error(ENOENT);
  co_return co_await directory.get<proto::DirectoryRecord>(make_key(KeyPrefix::kName, name));
}

Task<Result<bool>> is_directory_empty(const LockedInode& directory) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await directory.object->scan(make_key(KeyPrefix::kName),
                                                                          make_end_key(KeyPrefix::kName), 1));
  const bool is_empty = entries.empty();
  co_return is_empty;
}

Status check_entry_reply(const cluster::DamageReport& damage, const LockedInode& inode,
                         const proto::ReadEntriesRequest& request, const proto::ReadEntriesReply& reply) {
  if (!reply.keys().empty() || request.begin() >= make_end_key(KeyPrefix::kName)) return {};
  // If all directories were suspect, no file could be created until the repair.
  const bool is_suspect = damage.are_directories_suspect && !damage.are_all_inodes_suspect &&
                          S_ISDIR(inode.record.mode()) &&
                          damage.is_suspect(inode.get_id(), inode.record.content_epoch());
  if (inode.record.is_damaged() || (is_suspect && GYREFS_GUARD(suspect_directory)))
    return make_error(EIO, fmt::format("directory {} may have lost entries", inode.get_id()));
  return {};
}

void add_entry(LockedInode& directory, InodeChange& change, const std::string& name, LockedInode& child,
               ClockReading clock, uint64_t cookie) {
  proto::Inode& record = directory.record;
  record.set_entry_counter(record.entry_counter() + 1);
  proto::DirectoryRecord entry;
  entry.set_inode(child.get_id());
  entry.set_birth(directory.snapshots.epoch);
  entry.set_type(child.record.mode() & S_IFMT);
  entry.set_cookie(cookie != 0 ? cookie : kParentCookie + record.entry_counter());
  change.transaction.put(*directory.object, make_key(KeyPrefix::kName, name), entry.SerializeAsString());
  entry.set_name(name);
  change.transaction.put(*directory.object, make_key(KeyPrefix::kCookie, entry.cookie()),
                         entry.SerializeAsString());
  if (S_ISDIR(entry.type())) {
    record.set_link_count(record.link_count() + 1);
    child.record.set_parent(directory.get_id());
  } else if (child.record.link_count() > 1) {
    child.record.set_link_version(child.record.link_version() + 1);
  }
  record_modification(record, get_next_time(record, clock));
  record_change(child.record, clock);
  change.update(directory);
  change.update(child);
}

void remove_entry(LockedInode& directory, InodeChange& change, const std::string& name,
                  const proto::DirectoryRecord& entry, ClockReading clock) {
  preserve_directory_entry(directory, change, name, entry);
  change.transaction.erase(*directory.object, make_key(KeyPrefix::kName, name));
  change.transaction.erase(*directory.object, make_key(KeyPrefix::kCookie, entry.cookie()));
  if (S_ISDIR(entry.type())) directory.record.set_link_count(directory.record.link_count() - 1);
  record_modification(directory.record, get_next_time(directory.record, clock));
  change.update(directory);
}

}  // namespace gyrefs::fs
