#include "space/client/data_cache.h"

namespace gyrefs::space {
namespace {

constexpr uint64_t kMaxPrefetchBytes = 32 * kMiB;

// A part has the same number of rows in every wide stripe, so that its shard requests stay large. With the
// longer last part, the largest piece of a write is loaded at once.
uint64_t get_part_size(const RegionLayout& layout) {
  constexpr uint64_t kPartRowCount = 96;
  constexpr uint64_t kMinPartSectorCount = 256;
  static_assert(2 * kMinPartSectorCount <= block::BlockClient::kMaxRequestSectors);
  return std::max(kMinPartSectorCount * kSectorPayloadSize, kPartRowCount * layout.get_row_size());
}

}  // namespace

DataCache::DataCache(const Environment& environment, LayoutCache& layouts, ExtentReader& reader)
    : layouts_(layouts),
      reader_(reader),
      max_prefetch_bytes_(std::min(kMaxPrefetchBytes, environment.config.data_cache_size / 2)),
      cache_(
          environment,
          {.capacity = environment.config.data_cache_size,
           .block_size = kSectorPayloadSize,
           .idle_timeout = 20s},
          [this](RegionId region, Range bytes) { return reader_.read_sectors(make_extent(region, bytes)); }),
      tasks_(environment.tasks) {}

Task<Result<BufferList>> DataCache::read(Extent extent) {
  uint64_t part_size = 0;
  if (const RegionLayout* cached_layout = layouts_.find(extent.region)) {
    part_size = get_part_size(*cached_layout);
  } else {
    CO_ASSIGN_OR_RETURN(const RegionLayout layout, co_await layouts_.fetch(extent));
    part_size = get_part_size(layout);
  }
  co_return co_await cache_.read(extent.region, get_byte_range(extent), part_size);
}

void DataCache::prefetch(Extent extent, bool is_speculative) {
  if (const RegionLayout* layout = layouts_.find(extent.region)) {
    start_loads(*layout, get_byte_range(extent), is_speculative);
  } else {
    tasks_.spawn(fetch_layout_and_start_loads(extent, is_speculative));
  }
}

Task<> DataCache::fetch_layout_and_start_loads(Extent extent, bool is_speculative) {
  const Result<RegionLayout> layout = co_await layouts_.fetch(extent);
  if (layout.ok()) start_loads(*layout, get_byte_range(extent), is_speculative);
}

void DataCache::start_loads(const RegionLayout& layout, Range bytes, bool is_speculative) {
  RangeCache::Loader speculative_loader;
  if (is_speculative) {
    const uint64_t row_size = layout.get_row_size();
    bytes.end = std::min(divide_rounding_up(bytes.end, row_size) * row_size, layout.get_size());
    speculative_loader = [this](RegionId region, Range part) {
      return reader_.read_speculatively(make_extent(region, part));
    };
  }
  cache_.prefetch(layout.id, bytes, max_prefetch_bytes_, get_part_size(layout), speculative_loader);
}

}  // namespace gyrefs::space
