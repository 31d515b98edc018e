#include "fs/client/scan_prefetcher.h"

namespace gyrefs::fs {
namespace {

constexpr size_t kMaxListingCount = 16;
constexpr size_t kMaxNameCount = 16384;
// The prefetches are up to this many names ahead, and start when half of them are used.
constexpr size_t kWindowSize = 64;
constexpr size_t kMaxPrefetchCount = 4 * kWindowSize;

}  // namespace

Task<Result<std::vector<DirectoryEntry>>> ScanPrefetcher::read_directory(InodeId directory, uint64_t cookie,
                                                                         size_t max_count,
                                                                         uint64_t last_cookie) {
  CO_ASSIGN_OR_RETURN(std::vector<DirectoryEntry> entries,
                      co_await metadata_.read_directory(directory, cookie, max_count, last_cookie));
  Listing* listing = find_listing(directory);
  if (listing == nullptr) listing = &listings_.emplace_front();
  if (listing->directory != directory || cookie == 0 ||
      (listing->next_index >= kMaxNameCount && !entries.empty()))
    *listing = {.directory = directory};
  if (listings_.size() > kMaxListingCount) listings_.pop_back();
  for (const DirectoryEntry& entry : entries) {
    if (entry.cookie > kParentCookie && listing->names.size() < kMaxNameCount &&
        listing->indexes.emplace(entry.name, listing->names.size()).second)
      listing->names.push_back(entry.name);
  }
  co_return entries;
}

Task<Result<Attributes>> ScanPrefetcher::lookup(InodeId directory, std::string name,
                                                MetadataReader::Scope scope,
                                                std::optional<Attributes> known) {
  if (const auto prefetch = prefetches_.find({directory, name}); prefetch != prefetches_.end()) {
    const std::shared_ptr<Event> finished = prefetch->second;
    co_await finished->wait();
  }
  Result<Attributes> attributes = co_await metadata_.lookup(directory, name, scope, known);
  start_prefetches(directory, name);
  co_return attributes;
}

ScanPrefetcher::Listing* ScanPrefetcher::find_listing(InodeId directory) {
  const auto listing = std::ranges::find(listings_, directory, &Listing::directory);
  if (listing == listings_.end()) return nullptr;
  listings_.splice(listings_.begin(), listings_, listing);
  return &*listing;
}

// A scan shows in the lookups of two names. The directory of rm is no longer stable by then.
void ScanPrefetcher::start_prefetches(InodeId directory, const std::string& name) {
  Listing* const listing = find_listing(directory);
  if (listing == nullptr) return;
  const auto entry = listing->indexes.find(name);
  if (entry == listing->indexes.end()) return;
  if (!inodes_.get(directory)->attributes.is_stable) return listings_.pop_front();
  const size_t index = entry->second;
  if (std::exchange(listing->last_lookup_index, index).value_or(index) == index ||
      listing->next_index > index + kWindowSize / 2)
    return;
  // A program that sorts the names uses them in another order, so none is skipped.
  const size_t end = std::min(std::min(index, listing->next_index) + kWindowSize, listing->names.size());
  for (; listing->next_index < end && prefetches_.size() < kMaxPrefetchCount; ++listing->next_index) {
    const std::string& next_name = listing->names[listing->next_index];
    if (prefetches_.emplace(std::pair(directory, next_name), std::make_shared<Event>()).second)
      tasks_.spawn(prefetch_entry(directory, next_name));
  }
}

Task<> ScanPrefetcher::prefetch_entry(InodeId directory, std::string name) {
  context_.count_event("prefetched_entry_count");
  (co_await cache_attributes(directory, name)).IgnoreError();
  prefetches_.extract({directory, name}).mapped()->set();
}

Task<Status> ScanPrefetcher::cache_attributes(InodeId directory, std::string name) {
  CO_ASSIGN_OR_RETURN(const proto::DirectoryRecord entry, co_await metadata_.find_entry(directory, name));
  const InodeReference inode = inodes_.get(entry.inode());
  inode->record_entry(directory, name, entry.type());
  CO_ASSIGN_OR_RETURN(const proto::Inode record, co_await metadata_.get_record(inode->id, true));
  if (!co_await metadata_.prepare_caching(inode, record)) co_return Status();
  co_return (co_await metadata_.get_attributes(inode->id)).status();
}

}  // namespace gyrefs::fs
