#include "fs/quota/project_scanner.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "fs/metanode/directory.h"
#include "fs/quota/project_rules.h"
#include "runtime/combinators.h"

namespace gyrefs::fs {
namespace {

// The inodes of one transaction.
constexpr size_t kScanStepEntryCount = 32;
constexpr int kMaxWalkCount = 3;

bool is_missing(const Status& status) { return has_error(status, ESTALE) || has_error(status, ENOENT); }

Status make_nesting_error(const std::string& path) {
  return make_error(EEXIST, fmt::format("{} belongs to another project, and projects cannot nest", path));
}

// Returns true if the entry `name` of `directory` refers to `inode`.
Task<Result<bool>> has_link(const LockedInode& directory, std::string name, InodeId inode) {
  const Result<OptionalEntry> entry = co_await find_entry(directory, std::move(name));
  if (is_missing(entry.status())) co_return false;
  if (!entry.ok()) co_return entry.status();
  co_return *entry && (*entry)->inode() == inode;
}

Task<> prefetch_inode(InodeOwner& owner, InodeId id) { (co_await owner.take_over({id})).IgnoreError(); }

}  // namespace

Status check_no_snapshots(const NodeContext& context, InodeId project) {
  if (context.membership.get_view().snapshots.has_snapshot_of(project) && GYREFS_GUARD(project_snapshots))
    return make_error(EBUSY, "the project has snapshots; delete them first");
  return {};
}

Task<Status> ProjectScanner::create_project() {
  CO_ASSIGN_OR_RETURN(const proto::Inode record, co_await metadata_.get_record(root_, false));
  if (!S_ISDIR(record.mode())) co_return make_error(ENOTDIR, "a project must be a directory");
  if (root_ == kRootInode) co_return make_error(EINVAL, "the root directory cannot be a project");
  if (record.project() == root_ && !record.is_project_pending()) co_return Status();
  if (record.project() != 0 && record.project() != root_) co_return make_nesting_error("the directory");
  CO_RETURN_IF_ERROR(co_await walk_until_links_are_complete(&ProjectScanner::check_entries));
  co_return co_await assign_project(root_);
}

Task<Status> ProjectScanner::remove_project() {
  CO_ASSIGN_OR_RETURN(const proto::Inode record, co_await metadata_.get_record(root_, false));
  if (record.project() != root_ && (record.project() != 0 || !record.is_project_pending()))
    co_return make_error(EINVAL, "the directory is not the root of a project");
  co_return co_await assign_project(0);
}

Task<Status> ProjectScanner::assign_project(InodeId project) {
  project_ = project;
  CO_RETURN_IF_ERROR(
      co_await run_with_reservation(context_, std::bind_front(&ProjectScanner::assign_root, this)));
  CO_RETURN_IF_ERROR(co_await walk_until_links_are_complete(&ProjectScanner::assign_entries));
  for (; !directories_.empty(); directories_.pop_back()) {
    CO_RETURN_IF_ERROR(co_await run_with_reservation(
        context_, std::bind_front(&ProjectScanner::finish_directory, this, directories_.back().id)));
  }
  co_return Status();
}

Task<Status> ProjectScanner::assign_root(GrowthReservation& reservation) {
  CO_ASSIGN_OR_RETURN(LockedInode root, co_await owner_.take_over_live(root_));
  if (root.record.project() != 0 && root.record.project() != root_)
    co_return make_nesting_error("the directory");
  CO_RETURN_IF_ERROR(check_no_snapshots(context_, root_));
  root.record.set_project(project_);
  root.record.set_is_project_pending(true);
  InodeChange change{.reservation = &reservation};
  change.update(root);
  co_return co_await owner_.commit(std::move(change), root);
}

Task<Status> ProjectScanner::walk_until_links_are_complete(Visitor visit) {
  for (int count = 0; count < kMaxWalkCount; ++count) {
    const std::map<InodeId, LinkedFile> earlier_files = std::exchange(linked_files_, {});
    CO_RETURN_IF_ERROR(co_await walk_tree(visit));
    // Each walk can overlap a new link, but a file with a link outside the tree is incomplete in all of them.
    if (count > 0 && visit == &ProjectScanner::check_entries)
      std::erase_if(linked_files_, [&](const auto& entry) { return !earlier_files.contains(entry.first); });
    if (linked_files_.empty()) co_return Status();
  }
  co_return make_error(EXDEV, fmt::format("{} has a hard link outside the directory ({} such files)",
                                          linked_files_.begin()->second.path, linked_files_.size()));
}

Task<Status> ProjectScanner::walk_tree(Visitor visit) {
  directories_ = {{.id = root_}};
  // `visit` extends the deque, which invalidates its iterators, but no reference.
  for (size_t index = 0; index < directories_.size();) {
    const Directory& directory = directories_[index++];
    for (uint64_t cookie = kParentCookie;;) {
      const Result<Entries> entries =
          co_await metadata_.read_directory(directory.id, cookie, kScanStepEntryCount, kInfinity);
      if (is_missing(entries.status())) break;
      if (!entries.ok()) co_return entries.status();
      if (entries->empty()) break;
      has_missed_entry_ = false;
      CO_RETURN_IF_ERROR(co_await (this->*visit)(directory, *entries));
      visited_count_ += entries->size();
      // A program that keeps creating files adds one during each visit, and those need none.
      if (entries->size() < kScanStepEntryCount && !has_missed_entry_) break;
      cookie = entries->back().cookie;
    }
  }
  co_return Status();
}

Task<Status> ProjectScanner::check_entries(const Directory& directory, const Entries& entries) {
  std::vector<Task<Result<proto::Inode>>> reads;
  for (const DirectoryEntry& entry : entries) reads.push_back(metadata_.get_record(entry.inode, false));
  const auto records = co_await collect_all(context_.runtime, std::move(reads));
  for (size_t index = 0; index < entries.size(); ++index) {
    const DirectoryEntry& entry = entries[index];
    const Result<proto::Inode>& record = records[index];
    if (is_missing(record.status())) continue;
    if (!record.ok()) co_return record.status();
    if (record->project() != 0 && record->project() != root_)
      co_return make_nesting_error(directory.path + entry.name);
    if (S_ISDIR(record->mode())) {
      directories_.push_back({entry.inode, directory.path + entry.name + '/'});
    } else if (add_link(directory, entry, *record)) {
      linked_files_.erase(entry.inode);
    }
  }
  co_return Status();
}

Task<Status> ProjectScanner::assign_entries(const Directory& directory, const Entries& entries) {
  std::set<InodeId> linked_ids;
  const size_t directory_count = directories_.size();
  CO_RETURN_IF_ERROR(co_await run_with_reservation(context_, [&](GrowthReservation& reservation) {
    directories_.resize(directory_count);
    linked_ids.clear();
    return try_assign_entries(directory, entries, linked_ids, reservation);
  }));
  for (const InodeId id : linked_ids) {
    CO_ASSIGN_OR_RETURN(const uint32_t link_count, co_await count_found_links(id));
    CO_RETURN_IF_ERROR(co_await run_with_reservation(
        context_, std::bind_front(&ProjectScanner::assign_linked_file, this, id, link_count)));
  }
  co_return Status();
}

Task<Status> ProjectScanner::try_assign_entries(const Directory& directory, const Entries& entries,
                                                std::set<InodeId>& linked_ids,
                                                GrowthReservation& reservation) {
  std::set<InodeId> ids{directory.id};
  std::vector<Task<>> prefetches;
  for (const DirectoryEntry& entry : entries) {
    if (ids.insert(entry.inode).second) prefetches.push_back(prefetch_inode(owner_, entry.inode));
  }
  co_await run_all(context_.runtime, std::move(prefetches));
  CO_ASSIGN_OR_RETURN(LockedInodes locked, co_await owner_.take_over(std::move(ids)));
  CO_RETURN_IF_ERROR(check_directory(locked.at(directory.id)));
  InodeChange change{.reservation = &reservation};
  for (const DirectoryEntry& entry : entries) {
    LockedInode& inode = locked.at(entry.inode);
    CO_ASSIGN_OR_RETURN(const bool is_linked,
                        co_await has_link(locked.at(directory.id), entry.name, entry.inode));
    has_missed_entry_ |= !is_linked && inode.is_live() && !is_project_final(inode, locked.at(directory.id));
    if (!is_linked || !inode.is_live()) continue;
    proto::Inode& record = inode.record;
    if (record.project() != 0 && record.project() != root_) {
      if (project_ == 0) continue;
      co_return make_nesting_error(directory.path + entry.name);
    }
    if (S_ISDIR(record.mode())) {
      record.set_is_project_pending(true);
      directories_.push_back({entry.inode, directory.path + entry.name + '/'});
    } else if (record.project() == project_) {
      continue;
    } else if (record.link_count() > 1 && project_ != 0 && GYREFS_GUARD(project_link_count)) {
      if (add_link(directory, entry, record)) linked_ids.insert(entry.inode);
      continue;
    }
    linked_files_.erase(entry.inode);
    record.set_project(project_);
    change.update(inode);
  }
  co_return co_await owner_.apply(std::move(change));
}

bool ProjectScanner::add_link(const Directory& directory, const DirectoryEntry& entry,
                              const proto::Inode& record) {
  LinkedFile& file = linked_files_[entry.inode];
  file.path = directory.path + entry.name;
  file.links.emplace(directory.id, entry.name);
  file.link_count = record.link_count();
  file.link_version = record.link_version();
  return file.links.size() >= record.link_count();
}

Task<Result<uint32_t>> ProjectScanner::count_found_links(InodeId id) {
  uint32_t link_count = 0;
  for (const auto& [directory, name] : linked_files_.at(id).links) {
    CO_ASSIGN_OR_RETURN(const LockedInodes locked, co_await owner_.take_over({directory}));
    CO_RETURN_IF_ERROR(check_directory(locked.at(directory)));
    CO_ASSIGN_OR_RETURN(const bool is_linked, co_await has_link(locked.at(directory), name, id));
    link_count += is_linked ? 1 : 0;
  }
  co_return link_count;
}

Task<Status> ProjectScanner::assign_linked_file(InodeId id, uint32_t link_count,
                                                GrowthReservation& reservation) {
  CO_ASSIGN_OR_RETURN(LockedInodes locked, co_await owner_.take_over({id}));
  LockedInode& file = locked.at(id);
  const LinkedFile& found = linked_files_.at(id);
  const bool has_same_links =
      file.record.link_count() == found.link_count &&
      (file.record.link_version() == found.link_version || !GYREFS_GUARD(project_link_version));
  if (file.is_live() && (!has_same_links || link_count != found.link_count)) co_return Status();
  if (file.is_live()) {
    file.record.set_project(project_);
    InodeChange change{.reservation = &reservation};
    change.update(file);
    CO_RETURN_IF_ERROR(co_await owner_.apply(std::move(change)));
  }
  linked_files_.erase(id);
  co_return Status();
}

// The log keeps the order of the transactions, so only the last one has to be awaited.
Task<Status> ProjectScanner::finish_directory(InodeId id, GrowthReservation& reservation) {
  Result<LockedInode> directory = co_await owner_.take_over_live(id);
  if (!directory.ok()) co_return is_missing(directory.status()) ? Status() : directory.status();
  CO_RETURN_IF_ERROR(check_directory(*directory));
  directory->record.clear_is_project_pending();
  InodeChange change{.reservation = &reservation};
  change.update(*directory);
  if (id == root_) co_return co_await owner_.commit(std::move(change), *directory);
  co_return co_await owner_.apply(std::move(change));
}

Status ProjectScanner::check_directory(const LockedInode& directory) const {
  if (!directory.is_live() || directory.record.project() == project_) return {};
  return make_error(EBUSY, "another command is changing the project");
}

}  // namespace gyrefs::fs
