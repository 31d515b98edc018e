#include "space/space_checker.h"

#include <absl/strings/str_cat.h>

#include "space/client/shard_io.h"

namespace gyrefs::space {
namespace {

// A broken connection is no damage, so a shard counts as unreadable only after several attempts.
constexpr int kReadAttemptCount = 3;

std::string describe_rows(RegionId region, Range rows, const std::string& problem) {
  return absl::StrCat("region ", region, ", rows [", rows.begin, ", ", rows.end, "): ", problem);
}

std::vector<std::string> check_batch(const RowBatch& batch) {
  const RegionId id = batch.layout.id;
  std::vector<std::string> problems;
  const std::vector<RangeSet> invalid_rows = find_invalid_rows(batch);
  for (size_t index = 0; index < batch.shards.size(); ++index) {
    const std::string shard = absl::StrCat("shard ", index, " on disk ", batch.layout.shards[index].disk);
    if (batch.shards[index].is_empty())
      problems.push_back(describe_rows(id, batch.rows, shard + " is unreadable"));
    for (const Range& rows : invalid_rows[index].get_ranges()) {
      problems.push_back(describe_rows(id, rows, shard + " has a wrong checksum or identity"));
    }
  }
  for (const Range& rows : find_parity_mismatches(batch).get_ranges()) {
    problems.push_back(describe_rows(id, rows, "the parity does not match the data"));
  }
  return problems;
}

void add_lost_bytes(const RowBatch& batch, RegionCheck& check) {
  const std::vector<RangeSet> invalid_rows = find_invalid_rows(batch);
  for (const Range& rows : rebuild_rows(batch).lost_rows.get_ranges()) {
    check.lost_row_bytes.insert(batch.layout.get_bytes(rows));
    for (uint64_t row = rows.begin; row < rows.end; ++row) {
      for (size_t index = 0; index < batch.layout.data_shard_count; ++index) {
        const uint64_t begin = row * batch.layout.get_row_size() + index * kSectorPayloadSize;
        const Range stored{begin, begin + kSectorPayloadSize};
        if (invalid_rows[index].contains({row, row + 1}))
          check.unreadable_bytes.insert(batch.layout.packing ? batch.layout.packing->unpack(stored) : stored);
      }
    }
  }
}

}  // namespace

Task<RegionCheck> check_region_data(Runtime& runtime, block::BlockClient& blocks, Region region) {
  const RegionLayout& layout = region.layout;
  RegionCheck check;
  for (Range rows : region.get_live_rows().get_ranges()) {
    for (; !rows.is_empty(); rows.begin += kRowsPerBatch) {
      RowBatch batch{layout, rows.intersect({rows.begin, rows.begin + kRowsPerBatch}),
                     BufferList(layout.shards.size())};
      for (int attempt = 0; attempt < kReadAttemptCount; ++attempt) {
        co_await read_shards(runtime, blocks, batch, layout.get_all_shards() & ~batch.get_present_shards());
      }
      const auto found = co_await run_on_worker(runtime, [batch] { return check_batch(batch); });
      check.problems.insert(check.problems.end(), found.begin(), found.end());
      if (!found.empty()) add_lost_bytes(batch, check);
    }
  }
  co_return check;
}

}  // namespace gyrefs::space
