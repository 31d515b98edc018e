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

void DataCache::prefetch(Extent extent) {
  if (const RegionLayout* layout = layouts_.find(extent.region)) {
    start_loads(*layout, get_byte_range(extent));
  } else {
    tasks_.spawn(fetch_layout_and_start_loads(extent));
  }
}

Task<> DataCache::fetch_layout_and_start_loads(Extent extent) {
  const Result<RegionLayout> layout = co_await layouts_.fetch(extent);
  if (layout.ok()) start_loads(*layout, get_byte_range(extent));
}

void DataCache::start_loads(const RegionLayout& layout, Range bytes) {
  cache_.prefetch(layout.id, bytes, max_prefetch_bytes_, get_part_size(layout));
}

}  // namespace gyrefs::space
