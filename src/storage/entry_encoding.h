#pragma once

#include <boost/endian/conversion.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "storage/object_store.h"

// The encoding of a key and a value, in tree nodes and in logged operations: the key's size (2 bytes) and
// the value's size (4 bytes), both little-endian, then the key and the value.
namespace gyrefs::storage {

constexpr size_t kEntryPrefixSize = 6;

struct EntryView {
  std::string_view key;
  std::string_view value;

  size_t get_encoded_size() const { return kEntryPrefixSize + key.size() + value.size(); }
  bool is_within_limits() const {
    return key.size() <= Object::kMaxKeySize && value.size() <= Object::kMaxValueSize;
  }
};

inline void append_entry(std::string& bytes, EntryView entry) {
  unsigned char prefix[kEntryPrefixSize];
  boost::endian::store_little_u16(prefix, entry.key.size());
  boost::endian::store_little_u32(prefix + 2, entry.value.size());
  bytes.append(reinterpret_cast<const char*>(prefix), sizeof prefix).append(entry.key).append(entry.value);
}

// Reads only the prefix of the entry at `data`, and validates nothing.
inline EntryView decode_entry(const char* data) {
  const auto* prefix = reinterpret_cast<const unsigned char*>(data);
  const size_t key_size = boost::endian::load_little_u16(prefix);
  const char* key = data + kEntryPrefixSize;
  return {{key, key_size}, {key + key_size, boost::endian::load_little_u32(prefix + 2)}};
}

// Removes the first entry from `bytes` and returns it, or returns nullopt if it is malformed.
inline std::optional<EntryView> consume_entry(std::string_view& bytes) {
  if (bytes.size() < kEntryPrefixSize) return std::nullopt;
  const EntryView entry = decode_entry(&bytes.front());
  if (!entry.is_within_limits() || entry.get_encoded_size() > bytes.size()) return std::nullopt;
  bytes.remove_prefix(entry.get_encoded_size());
  return entry;
}

}  // namespace gyrefs::storage
