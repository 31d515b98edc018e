#include "block/server/shard_map.h"

#include "proto/block.pb.h"

namespace gyrefs::block {

ShardRun ShardRun::intersect(Range window) const {
  const Range part = rows.intersect(window);
  return {part, first_sector + (part.begin - rows.begin)};
}

std::optional<ShardMap> ShardMap::decode(std::string_view value) {
  proto::StoredShard message;
  if (!message.ParseFromArray(value.data(), static_cast<int>(value.size())) ||
      message.row_gaps_size() != message.row_counts_size() ||
      message.sector_gaps_size() != message.row_counts_size()) {
    return std::nullopt;
  }
  ShardMap map;
  ShardRun run;
  for (int index = 0; index < message.row_counts_size(); ++index) {
    const uint64_t first_row = run.rows.end + message.row_gaps(index);
    if (first_row < run.rows.end) return std::nullopt;
    run = {{first_row, first_row + message.row_counts(index)},
           run.get_sectors().end + message.sector_gaps(index)};
    if (run.rows.is_empty()) return std::nullopt;
    map.runs_.push_back(run);
  }
  return map;
}

std::string ShardMap::encode() const {
  proto::StoredShard message;
  for (ShardRun previous; const ShardRun& run : runs_) {
    message.add_row_gaps(run.rows.begin - previous.rows.end);
    message.add_row_counts(run.rows.get_length());
    message.add_sector_gaps(static_cast<int64_t>(run.first_sector - previous.get_sectors().end));
    previous = run;
  }
  return message.SerializeAsString();
}

RangeSet ShardMap::get_rows() const {
  RangeSet rows;
  for (const ShardRun& run : runs_) rows.insert(run.rows);
  return rows;
}

std::vector<ShardRun> ShardMap::get_runs(Range rows) const {
  std::vector<ShardRun> parts;
  auto run =
      std::ranges::upper_bound(runs_, rows.begin, {}, [](const ShardRun& run) { return run.rows.end; });
  for (; run != runs_.end() && run->rows.overlaps(rows); ++run) parts.push_back(run->intersect(rows));
  return parts;
}

void ShardMap::insert(const std::vector<ShardRun>& runs) {
  runs_.insert(runs_.end(), runs.begin(), runs.end());
  std::ranges::sort(runs_, {}, &ShardRun::rows);
}

std::vector<Range> ShardMap::erase(const RangeSet& rows) {
  std::vector<Range> sectors;
  for (const ShardRun& run : std::exchange(runs_, {})) {
    for (const Range& kept : rows.get_gaps(run.rows)) runs_.push_back(run.intersect(kept));
    for (const Range& erased : rows.get_ranges(run.rows))
      sectors.push_back(run.intersect(erased).get_sectors());
  }
  return sectors;
}

}  // namespace gyrefs::block
