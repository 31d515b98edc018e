#pragma once

#include <list>

#include "fs/node.h"
#include "fuse/cache/kernel_cache.h"
#include "fuse/caller/thread_state.h"
#include "fuse/open_file_table.h"

namespace gyrefs::fuse {

// With Config::use_kernel_cache, lets the kernel cache attributes and directory entries that the node has
// under tokens. A timeout in a reply is a grant. See docs/internals/kernel-cache.md. Event loop only.
class MetadataCache {
 public:
  MetadataCache(const Environment& environment, fs::Node& node, NodeTable& nodes, const OpenFileTable& files,
                KernelInterface& kernel, SharedState& shared_state, uint32_t protocol_minor_version);

  // Adds the timeouts that are safe to `reply`, which the caller sends without a suspension.
  void prepare_reply(const Request& request, Reply& reply);
  // Makes the kernel request the attributes of `inode` again.
  void revoke_attributes(InodeId inode);

  // The kernel checks the permissions of a directory before it uses an entry. So no GETATTR of `directory`
  // may be answered while this is true.
  bool has_outdated_entries(InodeId directory) const;
  // Waits until it is false. Fails with EIO at `deadline`.
  Task<Status> wait_for_outdated_entries(InodeId directory, TimePoint deadline);
  // Precedes a RENAME in `directory`, because the kernel moves an entry together with its timeout.
  Task<Status> expire_entry(InodeId directory, const std::string& name, TimePoint deadline);
  // True if the LOOKUP `request` may be for the target of a rename whose source is not known, and may have
  // changed since the kernel has found it.
  bool may_have_hidden_rename_source(const Request& request) const;

 private:
  // An inode whose attributes a recent reply has contained.
  struct ObservedInode {
    // The node that has attributes with a timeout, or null.
    NodeReference granted_node;
    // The attributes have been cached without a change since this time, or it is TimePoint::max().
    TimePoint unchanged_time = TimePoint::max();
    TimePoint change_time = TimePoint::min();
    TimePoint use_time;
  };
  // Exists for as long as the kernel may use the entry without a LOOKUP.
  struct EntryGrant {
    InodeId directory = 0;
    std::string name;
    InodeId inode = 0;
    bool is_outdated = false;
  };

  // Returns the state of `node` if `attributes` are the cached ones, and have not changed lately.
  ObservedInode* observe_inode(const KernelNode& node, const fuse_attr& attributes);
  // Returns the timeout for the attributes of `node`, or 0.
  Duration grant_attributes(const Request& request, const NodeReference& node, ObservedInode& state);
  // Returns the timeout for the entry that the LOOKUP `request` has found, or 0.
  Duration grant_entry(const Request& request, KernelNode& node);
  void add_entry_timeouts(const Request& request, fuse_entry_out& entry);
  bool has_lease() const { return environment_.runtime.get_time() < shared_state_.get_lease_end(); }
  bool has_unfinished_move(const KernelNode& directory) const;
  // Revokes all attributes, and grants nothing for a while. The kernel then sends every request of a call.
  void suspend_grants();
  void suspend_grants_after_move();
  // Ends all grants for good if the machine has been paused or suspended, which stops the kernel's timeouts.
  void end_grants_after_pause();
  void handle_change(InodeId inode);
  // Sets `released` once an invalidation can reach the inode that a LOOKUP reply creates in the kernel.
  Task<> confirm_inode(NodeReference node, std::shared_ptr<Event> next_request,
                       std::shared_ptr<Event> released);
  Task<> run_entry_expiry(std::list<EntryGrant>::iterator grant, fuse_in_header header,
                          std::shared_ptr<Event> next_request);
  Task<> run_sweeps();

  Environment environment_;
  fs::Node& node_;
  NodeTable& nodes_;
  const OpenFileTable& files_;
  KernelInterface& kernel_;
  SharedState& shared_state_;
  const bool can_grant_entries_;
  absl::flat_hash_map<InodeId, ObservedInode> inodes_;
  std::list<EntryGrant> entry_grants_;
  Condition entry_expired_;
  size_t outdated_entry_count_ = 0;
  // The last time at which the kernel may have had an outdated entry, apart from the present ones.
  TimePoint outdated_entry_time_ = TimePoint::min();
  // No attributes or entries, and no entries, are granted before these times.
  TimePoint suspension_end_ = TimePoint::min();
  TimePoint entry_suspension_end_ = TimePoint::min();
  const TimePoint start_time_ = environment_.runtime.get_time();
  // The highest sequence number in the DirectoryMoves that have been seen.
  uint64_t move_sequence_ = 0;
  bool has_sweep_task_ = false;
  // The kernel's root has no permissions until it applies a GETATTR reply, which a revocation would make it
  // drop. A LOOKUP in the root follows such a reply.
  bool has_root_permissions_ = false;
  // A drop handler can outlast this object.
  const std::shared_ptr<MetadataCache*> self_ = std::make_shared<MetadataCache*>(this);
  TaskGroup tasks_{environment_.tasks};
};

}  // namespace gyrefs::fuse
