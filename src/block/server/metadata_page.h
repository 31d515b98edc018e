#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>

#include "block/server/disk_log.h"

// A metadata page holds consecutive entries of one bucket and key space in sectors of the data area, and
// never changes. See docs/internals/metadata-pages.md.
namespace gyrefs::block {

// The digest of a set of entries is the sum of their hashes.
uint64_t hash_entry(const EntryKey& key, Version version);
// Returns the key of a value, or the keys from the begin to the end of a tombstone's range.
KeyRange get_key_range(const EntryKey& key, Version version);
// True for the first block of an object.
inline bool is_object_root(const EntryKey& key) {
  return KeySpace(key.space) == KeySpace::kObject && key.index == 0;
}

struct PageEntry {
  EntryKey key;
  Version version;
  std::string_view value;
};

// What the index keeps of a page. The fields are those of proto::StoredPage.
struct PageDescriptor {
  // Returns the descriptor of a page with one entry, without sectors and checksum.
  static PageDescriptor describe_entry(const EntryKey& key, Version version, uint32_t value_size);
  // Returns nullopt unless `record` is a well-formed page record.
  static std::optional<PageDescriptor> decode(const MetadataRecord& record);
  // Returns the page record, whose value it stores in `value`.
  MetadataRecord encode(BucketId bucket, std::string& value) const;
  // Adds the keys and sums of `other`.
  void merge(const PageDescriptor& other);
  uint64_t get_sector_count() const { return divide_rounding_up(size, kSectorSize); }
  bool operator==(const PageDescriptor&) const = default;

  KeyRange keys;
  absl::InlinedVector<Range, 1> sectors{};
  uint64_t digest = 0;
  uint64_t purge_round = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
  uint32_t record_bytes = 0;
  uint32_t object_count = 0;
};

struct PageContents;
using PageHandle = std::shared_ptr<const PageContents>;

// The verified bytes of a page, and its entries in key order.
struct PageContents {
  // Returns null unless `bytes` are the page of `descriptor`.
  static PageHandle decode(const PageDescriptor& descriptor, Buffer bytes);
  const PageEntry* find_lower_bound(const EntryKey& key) const;

  Buffer bytes;
  std::vector<PageEntry> entries{};
};

void append_page_entry(const PageEntry& entry, std::string& page);

}  // namespace gyrefs::block
