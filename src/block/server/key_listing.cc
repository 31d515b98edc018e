#include "block/server/key_listing.h"

namespace gyrefs::block {
namespace {

constexpr size_t kMaxListedResidentCount = 512;
constexpr size_t kMaxListedPageCount = 2;
constexpr size_t kRangePartCount = 16;

using KeyVersions = std::vector<std::pair<EntryKey, Version>>;
using ListedEntries = google::protobuf::RepeatedPtrField<proto::StoreEntry>;

// Adds the entries of `pages` that are in `range`. Returns false if a page is gone.
Task<bool> add_page_keys(MetadataStore& store, BucketId bucket, KeyRange range,
                         const std::vector<PageDescriptor>& pages, KeyVersions& keys) {
  for (const PageDescriptor& page : pages) {
    const PageHandle contents = co_await store.read_page(bucket, page);
    if (!contents) co_return false;
    for (const PageEntry& entry : contents->entries) {
      if (range.contains(entry.key)) keys.emplace_back(entry.key, entry.version);
    }
  }
  co_return true;
}

// Returns the longest prefix of `range` that one reply may list.
KeyRange limit_range(const MetadataIndex::Bucket& bucket, KeyRange range) {
  const auto limit_items = [&range](const auto& items, size_t max_count) {
    const auto excess = std::ranges::next(items.begin(), max_count, items.end());
    if (excess != items.end()) range.last = std::prev(excess)->first;
  };
  limit_items(bucket.get_entries(range), kMaxListedResidentCount);
  limit_items(bucket.get_pages(range), kMaxListedPageCount);
  return range;
}

// Appends the entries of `range` in key order. Returns false, and appends nothing, if a page is gone.
Task<bool> list_range(MetadataStore& store, BucketId id, KeyRange range, ListedEntries& entries) {
  const MetadataIndex::Bucket& bucket = store.get_index().get_bucket(id);
  KeyVersions keys;
  for (const auto& [key, entry] : bucket.get_entries(range)) keys.emplace_back(key, entry.version);
  std::vector<PageDescriptor> pages;
  for (const auto& [key, page] : bucket.get_pages(range)) pages.push_back(page.descriptor);
  if (!co_await add_page_keys(store, id, range, pages, keys)) co_return false;
  std::ranges::sort(keys);
  for (const auto& [key, version] : keys) {
    proto::StoreEntry& entry = *entries.Add();
    StoreKey::make(id, key).encode(entry);
    encode_version(version, entry);
  }
  co_return true;
}

// Returns the last keys of all parts of `range` but the last. Replicas differ mostly in recent entries, which
// are resident on both. A bound at such an entry is therefore in no page of the peer either.
std::vector<EntryKey> choose_part_bounds(const MetadataIndex::Bucket& bucket, const KeyRange& range) {
  std::vector<EntryKey> keys;
  for (const auto& [key, entry] : bucket.get_entries(range)) keys.push_back(key);
  if (keys.size() < 4 * kRangePartCount) {
    for (const auto& [key, page] : bucket.get_pages(range)) keys.push_back(key);
    std::ranges::sort(keys);
  }
  std::vector<EntryKey> bounds;
  const size_t step = divide_rounding_up(keys.size(), kRangePartCount);
  // The first key is a bound too, which separates the older pages from the resident entries.
  for (size_t index = 0; index + 1 < keys.size(); index += step) bounds.push_back(keys[index]);
  return bounds;
}

}  // namespace

Task<uint64_t> compute_digest(MetadataStore& store, BucketId id, KeyRange range) {
  while (true) {
    const MetadataIndex::Bucket& bucket = store.get_index().get_bucket(id);
    uint64_t digest = 0;
    for (const auto& [key, entry] : bucket.get_entries(range)) digest += hash_entry(key, entry.version);
    std::vector<PageDescriptor> partial_pages;
    for (const auto& [key, page] : bucket.get_pages(range)) {
      if (range.contains(page.descriptor.keys)) {
        digest += page.descriptor.digest;
      } else {
        partial_pages.push_back(page.descriptor);
      }
    }
    KeyVersions keys;
    if (!co_await add_page_keys(store, id, range, partial_pages, keys)) continue;
    for (const auto& [key, version] : keys) digest += hash_entry(key, version);
    co_return digest;
  }
}

Task<proto::ListReplicaReply> describe_range(MetadataStore& store, BucketId id, KeyRange range) {
  proto::ListReplicaReply reply;
  while (limit_range(store.get_index().get_bucket(id), range) == range) {
    if (co_await list_range(store, id, range, *reply.mutable_entries())) co_return reply;
  }
  std::vector<EntryKey> bounds = choose_part_bounds(store.get_index().get_bucket(id), range);
  bounds.push_back(range.last);
  for (const EntryKey& last_key : bounds) {
    const uint64_t digest = co_await compute_digest(store, id, {range.first, last_key});
    proto::RangeDigest& part = *reply.add_parts();
    last_key.encode(*part.mutable_last_key());
    part.set_digest(digest);
    range.first = last_key.get_successor();
  }
  co_return reply;
}

Task<proto::StorePage> list_keys(MetadataStore& store, StoreKey first) {
  proto::StorePage page;
  while (first.bucket < StoreKey::kBucketCount) {
    if (std::cmp_greater_equal(page.entries_size(), kMaxListedResidentCount)) {
      first.encode(*page.mutable_next_key());
      break;
    }
    const BucketId id = first.get_bucket_id();
    const KeyRange range = limit_range(store.get_index().get_bucket(id), {first.get_entry_key()});
    if (!co_await list_range(store, id, range, *page.mutable_entries())) continue;
    first = range.last == KeyRange().last ? StoreKey{id.replica_set, static_cast<uint16_t>(id.bucket + 1)}
                                          : StoreKey::make(id, range.last.get_successor());
  }
  co_return page;
}

}  // namespace gyrefs::block
