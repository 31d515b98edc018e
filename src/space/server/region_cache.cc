#include "space/server/region_cache.h"

#include "space/region_table_format.h"

namespace gyrefs::space {
namespace {

uint64_t estimate_memory_bytes(const Region& region) {
  constexpr uint64_t kBytesPerRange = 24;
  constexpr uint64_t kBytesPerRegion = 768;
  const uint64_t packed_range_count = region.layout.packing ? region.layout.packing->get_range_count() : 0;
  return kBytesPerRegion + kBytesPerRange * (region.live_bytes.get_range_count() +
                                             region.lost_bytes.get_range_count() + packed_range_count);
}

}  // namespace

Task<Result<std::shared_ptr<Region>>> RegionCache::load_region(RegionId id, bool may_have_lost_bytes) {
  Mutex::Permit permit;
  if (!regions_.contains(id)) permit = co_await load_mutex_.acquire();
  if (const auto cached = regions_.find(id); cached != regions_.end()) {
    co_return cached->second->is_deleted ? nullptr : cached->second;
  }
  Region region;
  const auto parse_entry = [&](const storage::ObjectEntry& entry) {
    return parse_region_entry(entry, view_.disk_table.entries.size(), region);
  };
  CO_RETURN_IF_ERROR(co_await object_.visit_entries(make_table_key(TablePrefix::kRegion, {id}), parse_entry));
  if (region.layout.id == 0) co_return nullptr;
  if (may_have_lost_bytes) {
    CO_RETURN_IF_ERROR(
        co_await object_.visit_entries(make_table_key(TablePrefix::kLostRange, {id}), parse_entry));
  }
  co_return insert_region(std::move(region));
}

std::shared_ptr<Region> RegionCache::insert_region(Region region) {
  auto cached = std::make_shared<Region>(std::move(region));
  GYREFS_CHECK(regions_.emplace(cached->layout.id, cached).second);
  eviction_order_.push_back(cached->layout.id);
  memory_bytes_ += estimate_memory_bytes(*cached);
  evict_regions();
  return cached;
}

Region& RegionCache::start_change(const RegionHandle& region) {
  changed_regions_.push_back(region);
  memory_bytes_ -= estimate_memory_bytes(*region);
  return get_region(region->layout.id);
}

void RegionCache::finish_change(const Region& region) {
  memory_bytes_ += estimate_memory_bytes(region);
  evict_regions();
}

void RegionCache::evict_regions() {
  // Bounds the time of a call while most regions have a handle.
  constexpr int kMaxRetainedCount = 4;
  for (int retained_count = 0; memory_bytes_ > capacity_bytes_ && retained_count < kMaxRetainedCount;) {
    const auto oldest = regions_.find(eviction_order_.front());
    eviction_order_.pop_front();
    if (oldest->second.use_count() > 1) {
      eviction_order_.push_back(oldest->first);
      ++retained_count;
    } else {
      memory_bytes_ -= estimate_memory_bytes(*oldest->second);
      regions_.erase(oldest);
    }
  }
}

}  // namespace gyrefs::space
