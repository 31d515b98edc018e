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

}  // namespace

Task<std::vector<std::string>> check_region_data(Runtime& runtime, block::BlockClient& blocks,
                                                 Region region) {
  const RegionLayout& layout = region.layout;
  std::vector<std::string> problems;
  for (Range rows : region.get_live_rows().get_ranges()) {
    for (; !rows.is_empty(); rows.begin += kRowsPerBatch) {
      RowBatch batch{layout, rows.intersect({rows.begin, rows.begin + kRowsPerBatch}),
                     BufferList(layout.shards.size())};
      for (int attempt = 0; attempt < kReadAttemptCount; ++attempt) {
        co_await read_shards(runtime, blocks, batch, layout.get_all_shards() & ~batch.get_present_shards());
      }
      const auto found = co_await run_on_worker(runtime, [batch] { return check_batch(batch); });
      problems.insert(problems.end(), found.begin(), found.end());
    }
  }
  co_return problems;
}

}  // namespace gyrefs::space
