#include "space/client/layout_cache.h"

#include <absl/strings/str_cat.h>

namespace gyrefs::space {
namespace {

constexpr size_t kMaxLayoutCount = 8192;
constexpr size_t kMaxBatchSize = 1024;

// A layout counts once more for each of this many packed ranges, which bounds the cache at about 50 MiB.
size_t get_weight(const RegionLayout& layout) {
  constexpr size_t kRangesPerWeight = 256;
  return 1 + (layout.packing ? layout.packing->get_range_count() / kRangesPerWeight : 0);
}

}  // namespace

LayoutCache::LayoutCache(const Environment& environment, SpaceClient& manager)
    : manager_(manager),
      batcher_(environment, std::bind_front(&LayoutCache::send_lookups, this), kMaxBatchSize),
      tasks_(environment.tasks) {}

void LayoutCache::insert(const RegionLayout& layout) {
  erase(layout.id);
  positions_[layout.id] = layouts_.insert(layouts_.end(), layout);
  total_weight_ += get_weight(layout);
  while (total_weight_ > kMaxLayoutCount && layouts_.size() > 1) erase(layouts_.front().id);
}

void LayoutCache::erase(RegionId id) {
  const auto position = positions_.extract(id);
  if (!position) return;
  total_weight_ -= get_weight(*position.mapped());
  layouts_.erase(position.mapped());
}

const RegionLayout* LayoutCache::find(RegionId id) const {
  const auto position = positions_.find(id);
  return position == positions_.end() ? nullptr : &*position->second;
}

Task<Result<RegionLayout>> LayoutCache::get(Extent extent) {
  const auto position = positions_.find(extent.region);
  if (position == positions_.end()) co_return co_await fetch(extent);
  layouts_.splice(layouts_.end(), layouts_, position->second);
  co_return layouts_.back();
}

Task<Result<RegionLayout>> LayoutCache::fetch(Extent extent) {
  const auto lookup = std::make_shared<Lookup>();
  lookup->extent = extent;
  CO_RETURN_IF_ERROR(co_await batcher_.submit({}, lookup));
  co_return lookup->layout;
}

void LayoutCache::prefetch(std::span<const Extent> extents) {
  std::set<RegionId> requested_regions;
  for (const Extent& extent : extents) {
    if (!positions_.contains(extent.region) && requested_regions.insert(extent.region).second)
      tasks_.spawn(fetch_in_background({extent.region, extent.offset, 1}));
  }
}

Task<> LayoutCache::fetch_in_background(Extent extent) { (co_await fetch(extent)).IgnoreError(); }

Task<Status> LayoutCache::send_lookups(std::monostate, const Batcher<Lookup>::Batch& batch) {
  for (auto lookup = batch.begin(); lookup != batch.end();) {
    proto::SpaceLookupRequest request;
    for (auto next = lookup; next != batch.end(); ++next)
      *request.add_extents() = encode_extent((*next)->extent);
    const auto reply = co_await manager_.call<proto::SpaceLookupReply>(std::move(request));
    if (reply.results().empty() || reply.results_size() > batch.end() - lookup) {
      co_return make_error(EIO, absl::StrCat("the lookup reply has ", reply.results_size(), " results"));
    }
    std::map<RegionId, Result<RegionLayout>> layouts;
    for (const proto::SpaceLookupResult& result : reply.results()) {
      auto& [extent, layout] = **lookup++;
      if (result.has_layout()) layouts[extent.region] = decode_layout(result.layout());
      layout = result.is_live() ? layouts[extent.region]
                                : make_error(ClusterError::kExtentFreed,
                                             absl::StrCat("extent of region ", extent.region, " is freed"));
      if (layout.ok()) insert(*layout);
    }
  }
  co_return Status();
}

}  // namespace gyrefs::space
