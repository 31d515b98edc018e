#pragma once

#include "fs/client/metadata_reader.h"

namespace gyrefs::fs {

// Lets the kernel keep copies of the attributes and entries that this node has cached under tokens. No method
// waits or checks the lease. See docs/internals/kernel-cache.md.
class CacheExporter {
 public:
  CacheExporter(const NodeContext& context, InodeCache& inodes, MetadataReader& metadata)
      : context_(context), inodes_(inodes), metadata_(metadata), tasks_(context.tasks) {}

  // Returns the attributes of `id` if they are cached. `drop_handler` then runs once, before any node changes
  // them or an entry of `id`, and at the end of the incarnation. It replaces the handler of an earlier call.
  // Repeated calls for an unchanged inode make the node cache it.
  std::optional<Attributes> observe_attributes(InodeId id, std::function<void()> drop_handler);
  // Delays every change of the cached attributes of `id` until `released` is set. Returns false if a change
  // is waiting already.
  bool try_to_delay_changes(InodeId id, std::shared_ptr<Event> released);
  // True if the cache shows that `name` in `directory` refers to `id`.
  bool is_entry_cached(InodeId directory, const std::string& name, InodeId id) const;

 private:
  Task<> cache_attributes(InodeReference inode);
  Task<> hold_pins(std::vector<token::TokenPin> pins, std::shared_ptr<Event> released);

  NodeContext context_;
  InodeCache& inodes_;
  MetadataReader& metadata_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
