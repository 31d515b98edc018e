#include "block/server/metadata_page.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>

namespace gyrefs::block {
namespace {

using google::protobuf::io::CodedOutputStream;

// An entry is these numbers as varints, and then its value.
using PageEntryHeader = std::array<uint64_t, 5>;

PageEntryHeader make_page_entry_header(const EntryKey& key, Version version, uint64_t value_size) {
  return {key.owner, key.index, version.epoch, version.counter, value_size};
}

}  // namespace

uint64_t hash_entry(const EntryKey& key, Version version) {
  uint64_t hash = key.space;
  for (const uint64_t field : {key.owner, key.index, version.epoch, version.counter}) {
    hash = mix_bits(mix_bits(hash + 1) ^ field);
  }
  return hash;
}

KeyRange get_key_range(const EntryKey& key, Version version) {
  if ((key.space & StoreKey::kTombstoneFlag) == 0) return {key, key};
  return {{key.space, key.owner, std::min(version.counter, key.index)}, key};
}

PageDescriptor PageDescriptor::describe_entry(const EntryKey& key, Version version, uint32_t value_size) {
  PageDescriptor page{.keys = get_key_range(key, version),
                      .digest = hash_entry(key, version),
                      .purge_round = (key.space & StoreKey::kTombstoneFlag) != 0 ? version.epoch : 0,
                      .size = value_size,
                      .record_bytes = static_cast<uint32_t>(MetadataRecord::kHeaderSize + value_size),
                      .object_count = is_object_root(key) ? 1U : 0U};
  for (const uint64_t field : make_page_entry_header(key, version, value_size))
    page.size += CodedOutputStream::VarintSize64(field);
  return page;
}

std::optional<PageDescriptor> PageDescriptor::decode(const MetadataRecord& record) {
  proto::StoredPage stored;
  if (!stored.ParseFromArray(record.value.data(), static_cast<int>(record.value.size()))) return std::nullopt;
  PageDescriptor page{
      .keys = {{record.key.space, record.version.epoch, record.version.counter}, record.key.get_entry_key()},
      .digest = stored.digest(),
      .purge_round = stored.purge_round(),
      .size = stored.size(),
      .checksum = stored.checksum(),
      .record_bytes = stored.record_bytes(),
      .object_count = stored.object_count()};
  uint64_t sector_count = 0;
  for (int index = 1; index < stored.sector_bounds_size(); index += 2) {
    page.sectors.push_back({stored.sector_bounds(index - 1), stored.sector_bounds(index)});
    sector_count += page.sectors.back().get_length();
  }
  if (page.keys.first > page.keys.last || page.size == 0 || sector_count != page.get_sector_count())
    return std::nullopt;
  return page;
}

MetadataRecord PageDescriptor::encode(BucketId bucket, std::string& value) const {
  proto::StoredPage stored;
  for (const Range& run : sectors) {
    stored.add_sector_bounds(run.begin);
    stored.add_sector_bounds(run.end);
  }
  stored.set_size(size);
  stored.set_checksum(checksum);
  stored.set_digest(digest);
  stored.set_record_bytes(record_bytes);
  stored.set_object_count(object_count);
  stored.set_purge_round(purge_round);
  value = stored.SerializeAsString();
  return {MetadataRecord::Type::kPage,
          StoreKey::make(bucket, keys.last),
          {keys.first.owner, keys.first.index},
          value};
}

void PageDescriptor::merge(const PageDescriptor& other) {
  keys = {std::min(keys.first, other.keys.first), std::max(keys.last, other.keys.last)};
  digest += other.digest;
  purge_round = std::max(purge_round, other.purge_round);
  size += other.size;
  record_bytes += other.record_bytes;
  object_count += other.object_count;
}

PageHandle PageContents::decode(const PageDescriptor& descriptor, Buffer bytes) {
  if (bytes.size() < descriptor.size ||
      (compute_crc32c(bytes.data(), descriptor.size) != descriptor.checksum && GYREFS_GUARD(page_checksum)))
    return nullptr;
  PageContents page{std::move(bytes)};
  google::protobuf::io::CodedInputStream input(page.bytes.data(), static_cast<int>(descriptor.size));
  while (!input.ExpectAtEnd()) {
    PageEntryHeader header{};
    for (uint64_t& field : header) {
      if (!input.ReadVarint64(&field)) return nullptr;
    }
    const auto [owner, index, epoch, counter, value_size] = header;
    const size_t offset = input.CurrentPosition();
    if (value_size > descriptor.size - offset) return nullptr;
    input.Skip(static_cast<int>(value_size));
    page.entries.push_back({{descriptor.keys.last.space, owner, index},
                            {epoch, counter},
                            page.bytes.get_view().substr(offset, value_size)});
  }
  return std::make_shared<PageContents>(std::move(page));
}

const PageEntry* PageContents::find_lower_bound(const EntryKey& key) const {
  const auto entry = std::ranges::lower_bound(entries, key, {}, &PageEntry::key);
  return entry == entries.end() ? nullptr : &*entry;
}

void append_page_entry(const PageEntry& entry, std::string& page) {
  for (const uint64_t field : make_page_entry_header(entry.key, entry.version, entry.value.size())) {
    std::array<uint8_t, 10> varint{};
    page.append(varint.data(), CodedOutputStream::WriteVarint64ToArray(field, varint.data()));
  }
  page += entry.value;
}

}  // namespace gyrefs::block
