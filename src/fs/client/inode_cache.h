#pragma once

#include <map>
#include <memory>
#include <optional>

#include "fs/client/dirty_writes.h"
#include "fs/client/size_publication.h"
#include "fs/file_system.h"
#include "fs/mapping.h"
#include "fs/node_context.h"

namespace gyrefs::fs {

// What a node knows about one inode. Each cached value is dropped before the token that protects it is given
// up, and before this node changes what it describes.
struct CachedInode : ListHook {
  explicit CachedInode(InodeId inode) : id(inode) {}

  token::TokenKey get_key(token::TokenKind kind) const { return {id, kind}; }
  // Records the directory entry through which the inode was reached.
  void record_entry(InodeId directory, const std::string& name, uint32_t file_type);
  // Drops what the attribute token protects.
  void drop_attributes();
  // Drops what depends on `range` having no writer. Keeps the mappings.
  void drop_size(Range range);
  // Drops the mappings that the metanode can supply again, if the set uses more than `max_bytes`.
  void trim_mappings(uint64_t max_bytes, storage::LogPosition durable_position);

  const InodeId id;
  // The last known metanode, or kNoIncarnation.
  Incarnation metanode = kNoIncarnation;
  // The file type bits of the mode, or 0 before they are known.
  uint32_t type = 0;
  // The directory and the name under which this node last looked up or created the inode, for diagnostics.
  InodeId last_directory = 0;
  std::string last_name;
  // From the last reply of the metanode.
  bool is_stable = false;

  // Under the attribute token and, for a regular file, a data token on the whole file.
  std::optional<proto::Inode> record;
  // Under the attribute token.
  std::optional<uint32_t> mode;
  // Directory entries and extended attributes by key, absent ones included. Under the attribute token.
  std::map<std::string, std::optional<std::string>> entries;
  uint64_t entry_bytes = 0;

  // Each under a data token on its range, and below the size of the file. Includes every dirty write that has
  // returned.
  MappingSet mappings;
  // Counts the calls of trim_mappings that dropped something.
  uint64_t trim_count = 0;
  // Under a data token on [size, infinity).
  std::optional<uint64_t> size;

  DirtyWrites dirty;
  Mutex flush_mutex;
  bool is_flush_scheduled = false;
  SizePublication publication;

  // A node has one append or directory change per inode in flight, so that one SenderState suffices.
  Mutex request_mutex;
  // Appends pass through a relay until this time.
  TimePoint congested_until = TimePoint::min();
  // The metanode has advised this node to execute the next directory change itself.
  bool should_take_over = false;

  // Held while open_count is positive.
  token::TokenPin open_pin;
  uint64_t open_count = 0;
  Mutex open_mutex;
};

// Keeps an inode from being evicted.
using InodeReference = std::shared_ptr<CachedInode>;

// Every inode for which the node may hold tokens. Evicts the least recently used, and releases their tokens.
class InodeCache {
 public:
  explicit InodeCache(const NodeContext& context) : context_(context), tasks_(context.tasks) {}

  // Returns the entry, which is created if necessary.
  InodeReference get(InodeId id);
  // Returns null if there is no entry.
  InodeReference find(InodeId id) const;
  std::vector<InodeReference> get_all() const;

  // Evicts the inode in the background, unless it is in use.
  void start_eviction(InodeId id);
  // Evicts every inode that is not in use.
  Task<> evict_all();

  void set_kernel_cache_listener(KernelCacheListener* listener) { listener_ = listener; }
  KernelCacheListener* get_kernel_cache_listener() const { return listener_; }
  Task<> invalidate_pages(InodeId id, Range range);
  // As in KernelCacheListener. Both do nothing unless the file is open for reading.
  void record_size(const CachedInode& inode, SizeVersion version);
  Task<> update_size(InodeReference inode, SizeVersion version);

 private:
  Task<> evict(InodeId id);

  NodeContext context_;
  KernelCacheListener* listener_ = nullptr;
  std::map<InodeId, InodeReference> inodes_;
  // Least recently used first. Excludes the entries that await eviction.
  IntrusiveList<CachedInode> recency_order_;
  uint64_t pending_eviction_count_ = 0;
  Semaphore eviction_slots_{64};
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
