#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "fs/client/metadata_reader.h"

namespace gyrefs::fs {

// Detects a program that looks up the names of a listing, as find, du and rsync do, and caches the entries
// and attributes that follow. Their requests overlap and share messages. It affects no result, because it
// only fills the caches of MetadataReader.
class ScanPrefetcher {
 public:
  ScanPrefetcher(const NodeContext& context, InodeCache& inodes, MetadataReader& metadata)
      : context_(context), inodes_(inodes), metadata_(metadata), tasks_(context.tasks) {}

  // These wrap the methods of MetadataReader.
  Task<Result<std::vector<DirectoryEntry>>> read_directory(InodeId directory, uint64_t cookie,
                                                           size_t max_count, uint64_t last_cookie);
  Task<Result<Attributes>> lookup(InodeId directory, std::string name, MetadataReader::Scope scope,
                                  std::optional<Attributes> known);

 private:
  struct Listing {
    InodeId directory = 0;
    std::vector<std::string> names;
    absl::flat_hash_map<std::string, size_t> indexes;
    std::optional<size_t> last_lookup_index;
    // No name before this one is prefetched any more.
    size_t next_index = 0;
  };

  // Moves the result to the front of listings_. Returns null if `directory` has not been listed lately.
  Listing* find_listing(InodeId directory);
  void start_prefetches(InodeId directory, const std::string& name);
  Task<> prefetch_entry(InodeId directory, std::string name);
  Task<Status> cache_attributes(InodeId directory, std::string name);

  NodeContext context_;
  InodeCache& inodes_;
  MetadataReader& metadata_;
  // Most recently used first.
  std::list<Listing> listings_;
  // By directory and name. The event is set at the end of the prefetch.
  std::map<std::pair<InodeId, std::string>, std::shared_ptr<Event>> prefetches_;
  TaskGroup tasks_;
};

}  // namespace gyrefs::fs
