#pragma once

#include <deque>

#include "fs/client/metadata_reader.h"
#include "fs/metanode/inode_owner.h"

namespace gyrefs::fs {

// Fails with EBUSY if `project` has a snapshot. An inode that left the project would no longer be preserved.
Status check_no_snapshots(const NodeContext& context, InodeId project);

// Turns a directory tree into a project, or back, while it is in use. An interrupted scan leaves the root
// with Inode.is_project_pending, and either scan can follow it. See docs/internals/quotas.md.
class ProjectScanner {
 public:
  // Increments `visited_count` for each directory entry.
  ProjectScanner(const NodeContext& context, MetadataReader& metadata, InodeOwner& owner, InodeId root,
                 uint64_t& visited_count)
      : context_(context), metadata_(metadata), owner_(owner), root_(root), visited_count_(visited_count) {}

  // Fails with EXDEV if a file has a link outside the tree, and with EEXIST if projects would nest. It has
  // then changed nothing, unless that was caused during the scan. Both scans can end with ENOSPC.
  Task<Status> create_project();
  Task<Status> remove_project();

 private:
  // A directory and a name.
  using Link = std::pair<InodeId, std::string>;
  struct Directory {
    InodeId id = 0;
    // From the root, with a trailing slash.
    std::string path;
  };
  // A file with several links, of which some are not found yet.
  struct LinkedFile {
    std::string path;
    std::set<Link> links;
    // As of the last link that was found.
    uint32_t link_count = 0;
    uint64_t link_version = 0;
  };
  using Entries = std::vector<DirectoryEntry>;
  using Visitor = Task<Status> (ProjectScanner::*)(const Directory&, const Entries&);

  Task<Status> assign_project(InodeId project);
  Task<Status> assign_root(GrowthReservation& reservation);
  // Repeats walk_tree while it leaves a LinkedFile, which a concurrent link or rename can cause.
  Task<Status> walk_until_links_are_complete(Visitor visit);
  Task<Status> walk_tree(Visitor visit);
  // Both add the subdirectories to `directories_`.
  Task<Status> check_entries(const Directory& directory, const Entries& entries);
  Task<Status> assign_entries(const Directory& directory, const Entries& entries);
  // Adds the files of which all links are found to `linked_ids`, and assigns the other entries.
  Task<Status> try_assign_entries(const Directory& directory, const Entries& entries,
                                  std::set<InodeId>& linked_ids, GrowthReservation& reservation);
  // Returns true once as many links of the file are found as `record` has.
  bool add_link(const Directory& directory, const DirectoryEntry& entry, const proto::Inode& record);
  // Counts the links in the LinkedFile of `id` that still exist. Locks one directory at a time.
  Task<Result<uint32_t>> count_found_links(InodeId id);
  // Assigns the file `id` if `link_count` covers all its links, and they have not changed since before the
  // count.
  Task<Status> assign_linked_file(InodeId id, uint32_t link_count, GrowthReservation& reservation);
  Task<Status> finish_directory(InodeId id, GrowthReservation& reservation);
  // Fails with EBUSY if another scan has given `directory` a different project.
  Status check_directory(const LockedInode& directory) const;

  NodeContext context_;
  MetadataReader& metadata_;
  InodeOwner& owner_;
  const InodeId root_;
  uint64_t& visited_count_;
  // `root_`, or 0 for a removal.
  InodeId project_ = 0;
  // An unassigned entry of the current visit has been renamed, so the listing may have it at its end.
  bool has_missed_entry_ = false;
  // Each follows its parent.
  std::deque<Directory> directories_;
  std::map<InodeId, LinkedFile> linked_files_;
};

}  // namespace gyrefs::fs
