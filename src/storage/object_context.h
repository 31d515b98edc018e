#pragma once

#include "storage/tree_cache.h"

namespace gyrefs::storage {

// Upper bound of the object block writes and deletions in flight, and of the reads of one operation.
constexpr size_t kMaxObjectRequests = 128;
constexpr size_t kMaxWritesPerObject = 64;

// What the objects of one ObjectStore or one replay share.
struct ObjectContext {
  ObjectContext(const Environment& process_environment, block::VersionedStore& versioned_store)
      : environment(process_environment), store(versioned_store), cache(environment.config.page_cache_size) {}

  // The upper limit keeps a root block below VersionedStore::kMaxValueSize.
  size_t get_page_size() const { return std::clamp<uint64_t>(environment.config.page_size, 64, 256 * kKiB); }

  Environment environment;
  block::VersionedStore& store;
  TreeCache cache;
  Semaphore request_slots{kMaxObjectRequests};
  uint64_t unreadable_page_count = 0;
};

}  // namespace gyrefs::storage
