#include "space/client/layout_cache.h"

#include <absl/strings/str_cat.h>

namespace gyrefs::space {
namespace {

constexpr size_t kMaxLayoutCount = 8192;
constexpr size_t kMaxBatchSize = 1024;

}  // namespace

LayoutCache::LayoutCache(const Environment& environment, SpaceClient& manager)
    : manager_(manager),
      batcher_(environment, std::bind_front(&LayoutCache::send_lookups, this), kMaxBatchSize) {}

void LayoutCache::insert(const RegionLayout& layout) {
  erase(layout.id);
  positions_[layout.id] = layouts_.insert(layouts_.end(), layout);
  if (layouts_.size() > kMaxLayoutCount) erase(layouts_.front().id);
}

void LayoutCache::erase(RegionId id) {
  if (const auto position = positions_.extract(id)) layouts_.erase(position.mapped());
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

Task<Status> LayoutCache::send_lookups(std::monostate, const Batcher<Lookup>::Batch& batch) {
  proto::SpaceLookupRequest request;
  for (const auto& lookup : batch) *request.add_extents() = encode_extent(lookup->extent);
  const auto reply = co_await manager_.call<proto::SpaceLookupReply>(std::move(request));
  if (std::cmp_less(reply.results_size(), batch.size()))
    co_return make_error(EIO, "the lookup reply has too few results");
  for (int index = 0; const auto& lookup : batch) {
    const auto& result = reply.results(index++);
    lookup->layout = result.has_layout()
                         ? decode_layout(result.layout())
                         : make_error(ClusterError::kExtentFreed,
                                      absl::StrCat("extent of region ", lookup->extent.region, " is freed"));
    if (lookup->layout.ok()) insert(*lookup->layout);
  }
  co_return Status();
}

}  // namespace gyrefs::space
