#include "space/client/data_cache.h"

#include <absl/strings/str_cat.h>

namespace gyrefs::space {
namespace {

constexpr uint64_t kMaxEntrySize = 256 * kSectorPayloadSize;
constexpr uint64_t kMaxPrefetchBytes = 32 * kMiB;
constexpr Duration kEntryIdleTimeout = 20s;
constexpr Duration kEvictionInterval = 5s;

Status validate_extent(const Extent& extent) {
  constexpr uint64_t kMaxRegionSize = kMaxRowCount * kMaxShardCount * kSectorPayloadSize;
  if (extent.offset <= kMaxRegionSize && extent.length <= kMaxRegionSize) return {};
  return make_error(EIO, absl::StrCat("invalid extent: offset ", extent.offset, ", length ", extent.length));
}

}  // namespace

DataCache::DataCache(const Environment& environment, ExtentReader& reader)
    : environment_(environment), reader_(reader), tasks_(environment.tasks) {}

Task<Result<BufferList>> DataCache::read(Extent extent) {
  CO_RETURN_IF_ERROR(validate_extent(extent));
  const Range bytes = get_byte_range(extent);
  std::vector<std::shared_ptr<Entry>> entries;
  for (Range rest = bytes; !rest.is_empty(); rest.begin = entries.back()->bytes.end) {
    entries.push_back(get_entry(make_extent(extent.region, rest)));
  }
  BufferList buffers;
  for (const std::shared_ptr<Entry>& entry : entries) {
    co_await entry->loaded.wait();
    const Range part = bytes.intersect(entry->bytes);
    Result<PayloadBytes> data = entry->data;
    uint64_t data_offset = entry->bytes.begin;
    const bool has_hole = data.ok() && GYREFS_GUARD(cached_hole) && std::ranges::any_of(data->holes, [&](Range hole) { return hole.overlaps(part); });
    // A failure may concern only bytes that another caller requested.
    if (has_hole || (!data.ok() && !bytes.contains(get_byte_range(entry->extent)))) {
      data = co_await reader_.read_sectors(make_extent(extent.region, part));
      data_offset = round_to_sectors(part).begin;
    }
    if (!data.ok()) co_return data.status();
    buffers.push_back(data->data.get_slice(part.begin - data_offset, part.get_length()));
  }
  co_return buffers;
}

void DataCache::prefetch(Extent extent) {
  if (!validate_extent(extent).ok()) return;
  const uint64_t limit = std::min(kMaxPrefetchBytes, environment_.config.data_cache_size / 2);
  for (Range rest = get_byte_range(extent); !rest.is_empty() && loading_bytes_ < limit;) {
    rest.begin = get_entry(make_extent(extent.region, rest))->bytes.end;
  }
}

auto DataCache::get_entry(const Extent& extent) -> std::shared_ptr<Entry> {
  Range bytes = round_to_sectors(get_byte_range(extent));
  const auto next = entries_.upper_bound({extent.region, extent.offset});
  if (next != entries_.end() && next->first.first == extent.region) {
    if (next->second->bytes.begin <= extent.offset) {
      if (next->second->is_linked()) mark_used(*next->second);
      return next->second;
    }
    bytes.end = std::min(bytes.end, next->second->bytes.begin);
  }
  // A remainder of up to half an entry is not worth requests of its own.
  static_assert(kMaxEntrySize + kMaxEntrySize / 2 <= ExtentReader::kMaxReadSize);
  if (bytes.get_length() > kMaxEntrySize + kMaxEntrySize / 2) bytes.end = bytes.begin + kMaxEntrySize;
  auto entry = std::make_shared<Entry>();
  entry->extent = make_extent(extent.region, bytes.intersect(get_byte_range(extent)));
  entry->bytes = bytes;
  entries_.emplace(std::pair(extent.region, bytes.end), entry);
  loading_bytes_ += bytes.get_length();
  tasks_.spawn(load_entry(entry));
  return entry;
}

Task<> DataCache::load_entry(std::shared_ptr<Entry> entry) {
  entry->data = co_await reader_.read_sectors(entry->extent);
  entry->loaded.set();
  loading_bytes_ -= entry->bytes.get_length();
  if (!entry->data.ok()) {
    entries_.erase({entry->extent.region, entry->bytes.end});
    co_return;
  }
  mark_used(*entry);
  cached_bytes_ += entry->bytes.get_length();
  while (cached_bytes_ > environment_.config.data_cache_size) evict_oldest_entry();
  if (!std::exchange(is_evicting_, true)) tasks_.spawn(evict_idle_entries());
}

void DataCache::mark_used(Entry& entry) {
  entry.unlink();
  entry.last_use_time = environment_.runtime.get_time();
  recency_order_.push_back(entry);
}

void DataCache::evict_oldest_entry() {
  Entry& entry = recency_order_.front();
  entry.unlink();
  cached_bytes_ -= entry.bytes.get_length();
  entries_.erase({entry.extent.region, entry.bytes.end});
}

Task<> DataCache::evict_idle_entries() {
  Runtime& runtime = environment_.runtime;
  while (!recency_order_.empty()) {
    const TimePoint expiry_time = recency_order_.front().last_use_time + kEntryIdleTimeout;
    if (expiry_time <= runtime.get_time()) {
      evict_oldest_entry();
    } else {
      co_await runtime.sleep_until(expiry_time + kEvictionInterval);
    }
  }
  is_evicting_ = false;
}

}  // namespace gyrefs::space
