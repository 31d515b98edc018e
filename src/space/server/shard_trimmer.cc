#include "space/server/shard_trimmer.h"

#include "base/invariant.h"

namespace gyrefs::space {
namespace {

// Lets the trims of many frees share a commit of the block server.
constexpr Duration kTrimDelay = 1s;
// The calls of a round beyond the first few are paced, so that those to 700 disks do not delay reservations.
// An allocation that needs the sectors sends the trims of its disk at once.
constexpr size_t kMaxUnpacedCallCount = 64;
constexpr Duration kPacedTrimInterval = 10ms;

}  // namespace

ShardTrimmer::ShardTrimmer(const Environment& environment, const cluster::ClusterView& view,
                           RegionTable& table, block::BlockClient& blocks, uint64_t& call_count)
    : environment_(environment),
      view_(view),
      table_(table),
      blocks_(blocks),
      call_count_(call_count),
      tasks_(environment.tasks) {
  tasks_.spawn(run_background_flushes());
}

Task<Status> ShardTrimmer::flush_trims(DiskId disk) {
  TrimQueue& queue = table_.get_trims();
  DiskProgress& progress = disks_[disk];
  const Mutex::Permit permit = co_await progress.mutex.acquire();
  const uint64_t addition_count = queue.get_addition_count(disk);
  if (progress.flushed_addition_count == addition_count) co_return Status();
  bool is_any_refused = false;
  for (std::optional<PendingTrim> cursor;;) {
    CO_ASSIGN_OR_RETURN(const auto trims, co_await queue.list_trims(disk, cursor, block::kMaxShardsPerCall));
    CO_ASSIGN_OR_RETURN(const std::set<block::ShardId> refused_shards, co_await send_trims(disk, trims));
    is_any_refused |= !refused_shards.empty();
    co_await table_.wait_for_buffer_space();
    for (const PendingTrim& trim : trims) {
      if (!refused_shards.contains(trim.shard)) queue.remove_trim(trim);
    }
    if (trims.size() < block::kMaxShardsPerCall) break;
    cursor = trims.back();
  }
  if (is_any_refused) environment_.count_event("probe_space_trim_refused");
  if (!is_any_refused) progress.flushed_addition_count = addition_count;
  co_return Status();
}

bool ShardTrimmer::may_have_trims(DiskId disk) const {
  const auto progress = disks_.find(disk);
  return progress == disks_.end() ||
         progress->second.flushed_addition_count < table_.get_trims().get_addition_count(disk);
}

Task<> ShardTrimmer::run_background_flushes() {
  for (;;) {
    bool has_trims = false;
    size_t call_count = 0;
    for (DiskId disk = 0; disk < view_.disks.size(); ++disk) {
      if (!may_have_trims(disk)) continue;
      has_trims = true;
      if (disks_[disk].mutex.is_idle() && (view_.disks[disk].is_up() || is_removed(disk))) {
        tasks_.spawn(flush_in_background(disk));
        if (++call_count > kMaxUnpacedCallCount) co_await environment_.runtime.sleep_for(kPacedTrimInterval);
      }
    }
    if (!has_trims) co_await table_.get_trims().get_addition_condition().wait();
    co_await environment_.runtime.sleep_for(kTrimDelay);
  }
}

Task<> ShardTrimmer::flush_in_background(DiskId disk) {
  if (!(co_await flush_trims(disk)).ok()) environment_.count_event("probe_space_trim_failed");
}

Task<Result<std::set<block::ShardId>>> ShardTrimmer::send_trims(DiskId disk,
                                                                const std::vector<PendingTrim>& trims) {
  if (trims.empty() || is_removed(disk)) co_return std::set<block::ShardId>();
  // Until the change that dropped the rows is durable, the next leader could still refer to them.
  const uint64_t change_count = table_.get_change_count();
  if (GYREFS_GUARD(trim_commit)) CO_RETURN_IF_ERROR(co_await table_.commit());
  GYREFS_CHECK_INVARIANT(I3, table_.is_durable(change_count));
  std::vector<block::ShardRows> shards;
  for (const PendingTrim& trim : trims) {
    if (shards.empty() || shards.back().id != trim.shard) shards.push_back({trim.shard, {}});
    shards.back().rows.insert(trim.rows);
  }
  co_return co_await blocks_.trim_shards(disk, ++call_count_, std::move(shards));
}

}  // namespace gyrefs::space
