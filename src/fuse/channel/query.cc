#include "fuse/channel/query.h"

#include <linux/limits.h>
#include <sys/xattr.h>

#include <cstring>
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

std::string format_statistics(const Metrics& metrics) {
  const auto to_microseconds = [](Duration time) { return static_cast<double>(time.count()) / 1000; };
  nlohmann::json statistics = nlohmann::json::object();
  for (const auto& [name, value] : metrics.get_counters()) statistics[name] = value;
  for (const auto& [name, histogram] : metrics.get_histograms()) {
    statistics[name] = {{"count", histogram.get_count()},
                        {"sum_us", histogram.get_sum() / 1us},
                        {"p50_us", to_microseconds(histogram.get_percentile(0.5))},
                        {"p90_us", to_microseconds(histogram.get_percentile(0.9))},
                        {"p99_us", to_microseconds(histogram.get_percentile(0.99))},
                        {"p999_us", to_microseconds(histogram.get_percentile(0.999))},
                        {"max_us", to_microseconds(histogram.get_maximum())}};
  }
  return statistics.dump();
}

Result<std::string> query_mount(const std::string& path, std::string_view attribute) {
  std::string value(XATTR_SIZE_MAX, '\0');
  const ssize_t size = getxattr(path.c_str(), std::string(attribute).c_str(), value.data(), value.size());
  if (size >= 0) return value.substr(0, size);
  const int error = errno;
  if (error == EOPNOTSUPP || error == ENODATA) return make_error(error, path + " is not a GyreFS mount");
  return make_error(error, "cannot query " + path + ": " + std::strerror(error));
}

Result<int> execute_mount_command(const std::string& path, std::string_view attribute, uint64_t id,
                                  const std::string& command) {
  if (setxattr(path.c_str(), std::string(attribute).c_str(), command.data(), command.size(), 0) != 0)
    return errno;
  const Result<std::string> answer = query_mount(path, fmt::format("{}{}{}", attribute, kResultInfix, id));
  if (!answer.ok())
    return make_error(EIO,
                      "the outcome of the command is unknown: " + std::string(answer.status().message()));
  return std::stoi(*answer);
}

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
