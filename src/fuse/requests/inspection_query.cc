#include "fuse/requests/inspection_query.h"

#include <nlohmann/json.hpp>

namespace gyrefs {
namespace {

using Json = nlohmann::json;

// An extended attribute holds at most 64 KiB.
constexpr size_t kMaxHolderCount = 128;

Json encode_holder(const cluster::ClusterView& view, const token::HolderDescription& holder) {
  return {{"name", view.get_member_name(holder.holder)},
          {"incarnation", holder.holder},
          {"kind", token::kTokenKindNames.at(static_cast<size_t>(holder.kind))},
          {"mode", token::kTokenModeNames.at(static_cast<size_t>(holder.mode))},
          {"begin", holder.span.begin},
          {"end", holder.span.end == kInfinity ? Json() : Json(holder.span.end)},
          {"range_count", holder.range_count}};
}

Json encode_mapping(const fs::FileInspection& inspection, const fs::Mapping& mapping) {
  Json entry{{"offset", mapping.range.begin},
             {"length", mapping.range.get_length()},
             {"region", nullptr},
             {"data_disks", Json::array()},
             {"parity_disks", Json::array()}};
  if (mapping.kind != fs::Mapping::Kind::kExtent) return entry;
  entry["region"] = mapping.region;
  const auto layout = inspection.layouts.find(mapping.region);
  if (layout == inspection.layouts.end()) return entry;
  // The view may not list a disk that has just been added.
  const std::vector<DiskEntry>& disks = inspection.view.disk_table.entries;
  for (size_t index = 0; const space::Shard& shard : layout->second.shards) {
    entry[index++ < layout->second.data_shard_count ? "data_disks" : "parity_disks"].push_back(
        shard.disk < disks.size() ? disks[shard.disk].name : fmt::format("disk {}", shard.disk));
  }
  return entry;
}

}  // namespace

std::string format_inspection(InodeId inode, const fs::FileInspection& inspection) {
  const cluster::ClusterView& view = inspection.view;
  const cluster::TokenShard& shard =
      view.token_shards[token::get_shard_index(inode, view.token_shards.size())];
  Json report{{"inode", inode},
              {"metanode", nullptr},
              {"token_server", view.get_member_name(shard.server)},
              {"token_count", inspection.holders.size()},
              {"tokens", Json::array()},
              {"layout", Json::array()},
              {"next_offset", inspection.next_offset ? Json(*inspection.next_offset) : Json()}};
  for (const token::HolderDescription& holder : inspection.holders) {
    if (holder.kind == token::TokenKind::kMetanode) report["metanode"] = view.get_member_name(holder.holder);
    if (report["tokens"].size() < kMaxHolderCount) report["tokens"].push_back(encode_holder(view, holder));
  }
  for (const fs::Mapping& mapping : inspection.mappings) {
    report["layout"].push_back(encode_mapping(inspection, mapping));
  }
  return report.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace gyrefs
