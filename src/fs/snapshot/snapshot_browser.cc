#include "fs/snapshot/snapshot_browser.h"

#include <sys/stat.h>

#include "fs/client/metanode_client.h"
#include "fs/inode_format.h"

namespace gyrefs::fs {

Result<Attributes> SnapshotBrowser::look_up_snapshot_directory(InodeId directory, std::string_view name) {
  if (name != kSnapshotDirectoryName) return make_error(ENOENT);
  const Result<proto::Inode> record = make_directory_record(directory);
  if (!record.ok()) return make_error(ENOENT);
  return make_attributes(ids_.get_id({.inode = directory}), *record);
}

void SnapshotBrowser::forget_deleted_snapshots() {
  if (!ids_.remove_deleted_ids(context_.membership.get_view().snapshots)) return;
  for (const InodeReference& inode : inodes_.get_all()) {
    if (!is_snapshot_inode(inode->id) || ids_.find_origin(inode->id)) continue;
    inode->attributes = {};
    inode->contents.trim_mappings(0, inode->dirty, 0);
  }
}

Task<Result<proto::GetInodeReply>> SnapshotBrowser::answer_query(InodeId id, proto::GetInodeRequest query) {
  CO_ASSIGN_OR_RETURN(const SnapshotInode origin, find_origin(id));
  proto::GetInodeReply reply;
  proto::Inode& record = *reply.mutable_inode();
  if (origin.snapshot == 0) {
    CO_ASSIGN_OR_RETURN(record, make_directory_record(origin.inode));
    co_return reply;
  }
  const bool is_top_directory =
      context_.membership.get_view().snapshots.find_preserved(origin.snapshot)->directory == origin.inode;
  proto::ReadSnapshotRequest request;
  *request.mutable_get_inode() = std::move(query);
  CO_ASSIGN_OR_RETURN(const auto state, co_await send_query(origin, std::move(request)));
  record = state.record();
  record.clear_project();
  record.clear_preallocated_bytes();
  if (S_ISDIR(record.mode())) {
    record.set_parent(ids_.get_id(is_top_directory ? SnapshotInode{.inode = origin.inode}
                                                   : SnapshotInode{origin.snapshot, record.parent()}));
  }
  reply.set_is_stable(true);
  co_return reply;
}

Task<Result<proto::GetMapReply>> SnapshotBrowser::answer_query(InodeId id, proto::GetMapRequest query) {
  CO_ASSIGN_OR_RETURN(const SnapshotInode origin, find_origin(id));
  if (origin.snapshot == 0) co_return make_error(EISDIR);
  proto::ReadSnapshotRequest request;
  *request.mutable_get_map() = std::move(query);
  CO_ASSIGN_OR_RETURN(auto state, co_await send_query(origin, std::move(request)));
  co_return std::move(*state.mutable_map());
}

Task<Result<proto::ReadEntriesReply>> SnapshotBrowser::answer_query(InodeId id,
                                                                    proto::ReadEntriesRequest query) {
  CO_ASSIGN_OR_RETURN(const SnapshotInode origin, find_origin(id));
  if (origin.snapshot == 0) co_return list_directory_entries(origin.inode, query);
  const bool has_directory_entries =
      !query.begin().starts_with(static_cast<char>(KeyPrefix::kExtendedAttribute));
  proto::ReadSnapshotRequest request;
  *request.mutable_read_entries() = std::move(query);
  CO_ASSIGN_OR_RETURN(auto state, co_await send_query(origin, std::move(request)));
  proto::ReadEntriesReply& reply = *state.mutable_entries();
  reply.set_is_stable(true);
  if (!has_directory_entries) co_return std::move(reply);
  for (std::string& value : *reply.mutable_values()) {
    CO_ASSIGN_OR_RETURN(auto entry, parse_stored<proto::DirectoryRecord>(value));
    entry.set_inode(ids_.get_id({origin.snapshot, entry.inode()}));
    value = entry.SerializeAsString();
  }
  co_return std::move(reply);
}

Result<SnapshotInode> SnapshotBrowser::find_origin(InodeId id) const {
  const std::optional<SnapshotInode> origin = ids_.find_origin(id);
  const cluster::SnapshotList& snapshots = context_.membership.get_view().snapshots;
  if (origin && (origin->snapshot == 0 || snapshots.find_preserved(origin->snapshot) != nullptr))
    return *origin;
  return make_error(ESTALE, "the snapshot is deleted");
}

Task<Result<proto::ReadSnapshotReply>> SnapshotBrowser::send_query(SnapshotInode origin,
                                                                   proto::ReadSnapshotRequest request) {
  const InodeReference inode = inodes_.get(origin.inode);
  request.set_snapshot(origin.snapshot);
  co_return co_await call_metanode<proto::ReadSnapshotReply>(context_, *inode, std::move(request));
}

std::vector<cluster::Snapshot> SnapshotBrowser::list_ready_snapshots(InodeId directory) const {
  std::vector<cluster::Snapshot> snapshots;
  for (const cluster::Snapshot& snapshot : context_.membership.get_view().snapshots.entries) {
    if (snapshot.directory == directory && snapshot.is_ready()) snapshots.push_back(snapshot);
  }
  return snapshots;
}

Result<proto::Inode> SnapshotBrowser::make_directory_record(InodeId directory) const {
  const std::vector<cluster::Snapshot> snapshots = list_ready_snapshots(directory);
  if (snapshots.empty()) return make_error(ESTALE, "the directory has no snapshot");
  proto::Inode record;
  record.set_mode(S_IFDIR | 0555);
  record.set_link_count(2 + snapshots.size());
  record.set_parent(directory);
  record.set_entry_counter(snapshots.back().id);
  record.set_access_time(snapshots.back().creation_time);
  record_modification(record,
                      {.wall_time = context_.membership.get_view().snapshots.get_change_time(directory)});
  return record;
}

proto::ReadEntriesReply SnapshotBrowser::list_directory_entries(InodeId directory,
                                                                const proto::ReadEntriesRequest& query) {
  proto::ReadEntriesReply reply;
  // A query covers one name or a range of cookies, so this order is that of the keys.
  for (const cluster::Snapshot& snapshot : list_ready_snapshots(directory)) {
    proto::DirectoryRecord entry;
    entry.set_name(snapshot.name);
    entry.set_type(S_IFDIR);
    entry.set_cookie(kParentCookie + snapshot.id);
    for (std::string key :
         {make_key(KeyPrefix::kCookie, entry.cookie()), make_key(KeyPrefix::kName, snapshot.name)}) {
      if (key < query.begin() || key >= query.end() || std::cmp_equal(reply.keys_size(), query.max_count()))
        continue;
      entry.set_inode(ids_.get_id({snapshot.id, directory}));
      reply.add_keys(std::move(key));
      reply.add_values(entry.SerializeAsString());
    }
  }
  return reply;
}

}  // namespace gyrefs::fs
