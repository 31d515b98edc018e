#include "space/region_layout.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

namespace gyrefs::space {

Range RegionLayout::get_rows(Range bytes) const {
  if (is_preallocation()) return {};
  if (packing) {
    bytes = packing->pack(bytes);
    if (bytes.is_empty()) return {};
  }
  return {bytes.begin / get_row_size(), divide_rounding_up(bytes.end, get_row_size())};
}

Range RegionLayout::get_bytes(Range rows) const {
  const Range bytes{rows.begin * get_row_size(), rows.end * get_row_size()};
  return packing ? packing->unpack(bytes) : bytes;
}

std::vector<DiskId> RegionLayout::get_disks() const {
  std::vector<DiskId> disks(shards.size());
  std::ranges::transform(shards, disks.begin(), &Shard::disk);
  return disks;
}

bool RegionLayout::uses_disk(DiskId disk) const {
  return std::ranges::find(shards, disk, &Shard::disk) != shards.end();
}

bool RegionLayout::has_shard(DiskId disk, uint64_t version) const {
  const auto shard = std::ranges::find(shards, disk, &Shard::disk);
  return shard != shards.end() && shard->version == version;
}

const RetainedShard* RegionLayout::find_retained_shard(DiskId disk, uint64_t version) const {
  const auto found = std::ranges::find_if(retained_shards, [&](const RetainedShard& shard) {
    return shard.disk == disk && shard.version == version;
  });
  return found == retained_shards.end() ? nullptr : &*found;
}

proto::SpaceExtent encode_extent(const Extent& extent) {
  proto::SpaceExtent message;
  message.set_region(extent.region);
  message.set_offset(extent.offset);
  message.set_length(extent.length);
  return message;
}

Extent decode_extent(const proto::SpaceExtent& message) {
  return {message.region(), message.offset(), message.length()};
}

proto::SpaceLayout encode_layout(const RegionLayout& layout) {
  proto::SpaceLayout message;
  message.set_region(layout.id);
  message.set_row_count(layout.row_count);
  message.set_data_shard_count(layout.data_shard_count);
  message.set_checksum_seed(layout.checksum_seed);
  for (const Shard& shard : layout.shards) {
    proto::SpaceShard& encoded = *message.add_shards();
    encoded.set_disk(shard.disk);
    encoded.set_version(shard.version);
    encoded.set_base_sector(shard.base_sector);
    encoded.set_verified_boot_id(shard.verified_boot_id);
  }
  for (const RetainedShard& shard : layout.retained_shards) {
    proto::SpaceRetainedShard& encoded = *message.add_retained_shards();
    encoded.set_index(shard.index);
    encoded.set_disk(shard.disk);
    encoded.set_version(shard.version);
    block::encode_ranges(shard.rows, *encoded.mutable_row_bounds());
  }
  if (layout.packing) message.set_packing(layout.packing->get_encoding());
  return message;
}

Result<RegionLayout> decode_layout(const proto::SpaceLayout& message, size_t disk_count) {
  RegionLayout layout{
      message.region(), message.row_count(), message.data_shard_count(), message.checksum_seed(), {}};
  for (const proto::SpaceShard& shard : message.shards()) {
    if (shard.disk() >= disk_count) {
      return make_error(EIO, absl::StrCat("region ", layout.id, " names the unknown disk ", shard.disk()));
    }
    layout.shards.push_back({shard.disk(), shard.version(), shard.verified_boot_id(), shard.base_sector()});
  }
  if (layout.is_preallocation() && layout.data_shard_count == 1 &&
      layout.row_count <= kMaxPreallocationRowCount) {
    return layout;
  }
  if (layout.row_count == 0 || layout.row_count > kMaxRowCount || layout.data_shard_count == 0 ||
      layout.data_shard_count > layout.shards.size() || layout.shards.size() > kMaxShardCount) {
    return make_error(EIO, absl::StrCat("region ", layout.id, " has an invalid layout: row_count ",
                                        layout.row_count, ", data_shard_count ", layout.data_shard_count,
                                        ", shard count ", layout.shards.size()));
  }
  for (const proto::SpaceRetainedShard& shard : message.retained_shards()) {
    RangeSet rows = block::decode_ranges(shard.row_bounds());
    if (shard.index() >= layout.shards.size() || shard.disk() >= disk_count ||
        rows.get_end() > layout.row_count) {
      return make_error(
          EIO, absl::StrCat("region ", layout.id, " has an invalid retained shard: index ", shard.index(),
                            ", disk ", shard.disk(), ", end row ", rows.get_end()));
    }
    layout.retained_shards.push_back({shard.index(), shard.disk(), shard.version(), std::move(rows)});
  }
  if (!message.packing().empty()) {
    std::optional<PackedRanges> packing = PackedRanges::decode(message.packing());
    if (!packing ||
        divide_rounding_up(packing->get_packed_size(), layout.get_row_size()) != layout.row_count) {
      return make_error(EIO, absl::StrCat("region ", layout.id, " has invalid packed ranges"));
    }
    layout.packing = std::make_shared<const PackedRanges>(*std::move(packing));
  }
  return layout;
}

}  // namespace gyrefs::space
