#include "space/server/lookup_service.h"

namespace gyrefs::space {

LookupService::LookupService(const Environment& environment, cluster::Membership& membership,
                             rpc::RpcServer& server, RegionTable& table)
    : membership_(membership), table_(table), service_(environment, server) {
  service_.add_method(this, &LookupService::handle_lookup);
}

Task<Result<proto::SpaceLookupReply>> LookupService::handle_lookup(const proto::SpaceLookupRequest& request,
                                                                   rpc::CallContext& /*context*/) {
  proto::SpaceLookupReply reply;
  bool has_dead_extent = false;
  // Packed layouts are large.
  constexpr size_t kMaxLayoutBytes = 512 * kKiB;
  size_t layout_bytes = 0;
  std::map<RegionId, uint32_t> sent_seeds;
  // A load may wait behind all jobs of a rebuild, which also evict the region, so none is repeated.
  std::map<RegionId, RegionHandle> regions;
  for (const proto::SpaceExtent& extent : request.extents()) {
    if (layout_bytes > kMaxLayoutBytes) break;
    proto::SpaceLookupResult& result = *reply.add_results();
    const auto [entry, is_new] = regions.try_emplace(extent.region());
    RegionHandle& region = entry->second;
    if (is_new) {
      CO_ASSIGN_OR_RETURN(region, co_await table_.load_region(extent.region()));
    }
    if (region != nullptr && !region->layout.is_preallocation() &&
        region->live_bytes.contains(get_byte_range(decode_extent(extent)))) {
      result.set_is_live(true);
      const auto sent = sent_seeds.find(extent.region());
      if (sent != sent_seeds.end() && sent->second == region->layout.checksum_seed) continue;
      sent_seeds[extent.region()] = region->layout.checksum_seed;
      *result.mutable_layout() = encode_layout(region->layout);
      layout_bytes += result.ByteSizeLong();
    } else {
      has_dead_extent = true;
    }
  }
  // A layout need not be durable, because the reader verifies each sector.
  if (has_dead_extent) CO_RETURN_IF_ERROR(co_await table_.commit());
  co_await membership_.wait_for_lease();
  co_return reply;
}

}  // namespace gyrefs::space
