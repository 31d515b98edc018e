#include "fsck/namespace_checker.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <deque>

#include "fs/acl.h"

namespace gyrefs::fsck {
namespace {

class NamespaceChecker {
 public:
  explicit NamespaceChecker(Findings& findings) : findings_(findings), inodes_(findings.inodes) {}

  void check_inodes() {
    if (inodes_.contains(kRootInode)) {
      visit_tree(kRootInode);
    } else {
      findings_.add_problem(kRootInode, "the root directory is missing");
      findings_.inconsistent_inodes.insert(kRootInode);
    }
    visit_unreachable_trees();
    for (const auto& [id, link_count] : link_counts_) check_attributes(id, link_count);
  }

 private:
  static bool is_unlinked(const proto::Inode& record) {
    return record.is_deleted() || record.link_count() == 0;
  }

  // The first pass takes the inodes that no entry names, so that each tree stays whole. Only cycles remain.
  void visit_unreachable_trees() {
    std::set<InodeId> named_ids;
    for (const auto& [id, inode] : inodes_) {
      if (is_unlinked(inode.record)) continue;
      for (const proto::DirectoryRecord& entry : inode.entries) named_ids.insert(entry.inode());
    }
    for (const bool takes_cycles : {false, true}) {
      for (const auto& [id, inode] : inodes_) {
        if (link_counts_.contains(id) || is_unlinked(inode.record)) continue;
        if (named_ids.contains(id) && !(takes_cycles && S_ISDIR(inode.record.mode()))) continue;
        findings_.add_problem(id, "unreachable from the root");
        findings_.unreachable_inodes.push_back(id);
        visit_tree(id);
      }
    }
    for (const auto& [id, inode] : inodes_) {
      if (!link_counts_.contains(id) && !fs::is_retained(inode.record) &&
          findings_.unfinished_inodes.insert(id).second)
        findings_.add_problem(id, "unreachable from the root, and without a link");
    }
  }

  void visit_tree(InodeId root) {
    link_counts_[root] = S_ISDIR(inodes_.at(root).record.mode()) ? 2 : 1;
    for (std::deque<InodeId> queue{root}; !queue.empty(); queue.pop_front()) {
      for (const proto::DirectoryRecord& entry : inodes_.at(queue.front()).entries) {
        if (visit_entry({queue.front(), entry})) queue.push_back(entry.inode());
      }
    }
  }

  // Returns true if the entry is the first one of a directory.
  bool visit_entry(const EntryReference& reference) {
    const InodeId id = reference.entry.inode();
    const auto child = inodes_.find(id);
    if (child == inodes_.end() || child->second.record.is_deleted()) {
      findings_.add_problem(reference.directory, fmt::format("an entry refers to the missing inode {}", id));
      findings_.dangling_entries.push_back(reference);
      return false;
    }
    const uint32_t type = child->second.record.mode() & S_IFMT;
    const auto [link_count, is_first] = link_counts_.try_emplace(id, S_ISDIR(type) ? 1 : 0);
    if (S_ISDIR(type) && !is_first) {
      findings_.add_problem(id, "a directory with several names");
      findings_.duplicate_entries.push_back(reference);
      return false;
    }
    if (type != reference.entry.type()) {
      findings_.add_problem(reference.directory, fmt::format("the entry of inode {} has the wrong type", id));
      findings_.mistyped_entries.push_back(reference);
    }
    ++link_count->second;
    if (is_first) {
      child->second.directory = reference.directory;
      child->second.name = reference.entry.name();
    }
    if (S_ISDIR(type)) ++link_counts_.at(reference.directory);
    return S_ISDIR(type);
  }

  void check_attributes(InodeId id, uint32_t link_count) {
    const CheckedInode& inode = inodes_.at(id);
    const proto::Inode& record = inode.record;
    const auto add_problem = [&](std::string_view problem) {
      findings_.add_problem(id, problem);
      findings_.link_counts[id] = link_count;
    };
    if (record.link_count() != link_count)
      add_problem(
          fmt::format("the link count is {}, but there are {} links", record.link_count(), link_count));
    if (S_ISDIR(record.mode()) && inode.directory != 0 && record.parent() != inode.directory)
      add_problem(fmt::format("the parent is {}, not {}", record.parent(), inode.directory));
    if (!fs::has_consistent_acls(record.mode(), record.access_acl(), record.default_acl()))
      add_problem(
          fmt::format("{} has an ACL that is malformed or contradicts its mode", findings_.get_path(id)));
    if (record.is_salvaged())
      add_problem(fmt::format("{} has lost metadata since the last repair", findings_.get_path(id)));
  }

  Findings& findings_;
  std::map<InodeId, CheckedInode>& inodes_;
  // Of the visited inodes.
  std::map<InodeId, uint32_t> link_counts_;
};

}  // namespace

void check_namespace(Findings& findings) {
  // A file system that was never mounted has no root yet.
  if (!findings.inodes.empty()) NamespaceChecker(findings).check_inodes();
}

}  // namespace gyrefs::fsck
