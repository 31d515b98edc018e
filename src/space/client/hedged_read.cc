#include "space/client/hedged_read.h"

#include <numeric>

namespace gyrefs::space {

HedgedRead::HedgedRead(const Environment& environment, block::BlockClient& blocks, DiskObserver& health,
                       RegionLayout layout, Range bytes, bool use_server_cache)
    : environment_(environment),
      blocks_(blocks),
      health_(health),
      batch_{layout, layout.get_rows(bytes), BufferList(layout.shards.size())},
      bytes_(bytes),
      use_server_cache_(use_server_cache),
      needed_(get_data_shards(layout, bytes)),
      tasks_(environment.runtime) {}

Task<DecodedBytes> HedgedRead::run() {
  Runtime& runtime = environment_.runtime;
  order_shards();
  request_shards(needed_.count());
  TimePoint hedge_time = runtime.get_time() + health_.get_hedge_delay();
  DecodedBytes result;
  ShardSet decoded;
  ShardSet overdue;
  for (;;) {
    const ShardSet present = batch_.get_present_shards();
    if (present != decoded && can_decode()) {
      decoded = present;
      result = co_await run_codec(runtime, bytes_.get_length(),
                                  [batch = batch_, bytes = bytes_] { return decode_rows(batch, bytes); });
      if (!result.data.is_empty()) break;
      request_shards(candidates_.size());
      continue;
    }
    const ShardSet expected = present | (outstanding_ & ~overdue);
    if ((needed_ & ~expected).any()) request_shards(count_missing_shards(expected));
    if (outstanding_.none()) break;
    if (!co_await finished_read_.wait_until(candidates_.empty() ? TimePoint::max() : hedge_time)) {
      environment_.count_event("probe_space_read_hedged");
      overdue = outstanding_;
      hedge_time = runtime.get_time() + health_.get_hedge_delay();
    }
  }
  for (size_t index = 0; index < batch_.shards.size(); ++index) {
    if (overdue[index] && outstanding_[index]) health_.record_read_failure(batch_.layout.shards[index].disk);
  }
  if (!result.data.is_empty() && batch_.layout.data_shard_count > 1 && (needed_ & ~decoded).any()) {
    environment_.count_event("probe_space_read_degraded");
  }
  co_return result;
}

void HedgedRead::order_shards() {
  const RegionLayout& layout = batch_.layout;
  candidates_.resize(layout.shards.size());
  std::iota(candidates_.begin(), candidates_.end(), 0);
  // Copies are equivalent. The choice depends only on the position, so that all nodes hit one server's cache.
  const bool is_replicated = layout.data_shard_count == 1;
  const size_t rotation = bytes_.begin / kMiB;
  ShardSet healthy;
  for (const size_t index : candidates_)
    healthy[index] = !health_.should_avoid_reading(layout.shards[index].disk);
  std::ranges::sort(candidates_, {}, [&](size_t index) {
    return std::tuple(healthy.test(index), health_.get_health(layout.shards[index].disk) <= DiskHealth::kSlow,
                      !is_replicated && needed_.test(index), (index + rotation) % layout.shards.size());
  });
}

void HedgedRead::request_shards(size_t count) {
  for (; count > 0 && !candidates_.empty(); --count) {
    outstanding_.set(candidates_.back());
    tasks_.spawn(read_shard(candidates_.back()));
    candidates_.pop_back();
  }
}

Task<> HedgedRead::read_shard(size_t shard_index) {
  const Shard& shard = batch_.layout.shards[shard_index];
  const TimePoint start_time = environment_.runtime.get_time();
  Result<Buffer> data = co_await blocks_.read_rows(shard.disk, batch_.layout.get_shard_id(shard_index),
                                                   batch_.rows, use_server_cache_);
  if (data.ok()) {
    health_.record_read_latency(environment_.runtime.get_time() - start_time);
    batch_.shards[shard_index] = *std::move(data);
  } else {
    health_.record_read_failure(shard.disk);
  }
  outstanding_.reset(shard_index);
  finished_read_.notify_all();
}

bool HedgedRead::can_decode() const {
  const ShardSet present = batch_.get_present_shards();
  return (needed_ & ~present).none() || count_missing_shards(present) == 0;
}

size_t HedgedRead::count_missing_shards(ShardSet expected_shards) const {
  const size_t data_shard_count = batch_.layout.data_shard_count;
  return data_shard_count - std::min(data_shard_count, expected_shards.count());
}

}  // namespace gyrefs::space
