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
    : manager_(manager), tasks_(environment.tasks) {}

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

Task<Result<RegionLayout>> LayoutCache::get(Extent extent) {
  const auto position = positions_.find(extent.region);
  if (position == positions_.end()) co_return co_await fetch(extent);
  layouts_.splice(layouts_.end(), layouts_, position->second);
  co_return layouts_.back();
}

Task<Result<RegionLayout>> LayoutCache::fetch(Extent extent) {
  const auto lookup = std::make_shared<Lookup>();
  lookup->extent = extent;
  // Lookups whose caller has given up would otherwise accumulate while there is no leader.
  while (!queued_lookups_.empty() && queued_lookups_.front().use_count() == 1) queued_lookups_.pop_front();
  queued_lookups_.push_back(lookup);
  if (!std::exchange(is_sending_, true)) tasks_.spawn(send_lookups());
  co_await lookup->finished.wait();
  co_return lookup->layout;
}

Task<> LayoutCache::send_lookups() {
  while (!queued_lookups_.empty()) {
    std::vector<std::shared_ptr<Lookup>> batch;
    proto::SpaceLookupRequest request;
    for (; !queued_lookups_.empty() && batch.size() < kMaxBatchSize; queued_lookups_.pop_front()) {
      batch.push_back(queued_lookups_.front());
      *request.add_extents() = encode_extent(batch.back()->extent);
    }
    const auto reply = co_await manager_.call<proto::SpaceLookupReply>(std::move(request));
    const size_t result_count = std::min<size_t>(reply.results_size(), batch.size());
    queued_lookups_.insert(queued_lookups_.begin(), batch.begin() + result_count, batch.end());
    std::map<RegionId, Result<RegionLayout>> layouts;
    for (size_t index = 0; index < result_count; ++index) {
      const proto::SpaceLookupResult& result = reply.results(index);
      Lookup& lookup = *batch[index];
      if (result.has_layout()) layouts[lookup.extent.region] = decode_layout(result.layout());
      lookup.layout = result.is_live() ? layouts[lookup.extent.region]
                                       : make_error(ClusterError::kExtentFreed,
                                                    absl::StrCat("extent of region ", lookup.extent.region, " is freed"));
      if (lookup.layout.ok()) insert(*lookup.layout);
      lookup.finished.set();
    }
  }
  is_sending_ = false;
}

}  // namespace gyrefs::space
