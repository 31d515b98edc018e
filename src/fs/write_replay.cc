#include "fs/write_replay.h"

#include <ranges>

#include "fs/client/metanode_client.h"
#include "fs/inode_format.h"
#include "fs/inode_salvage.h"
#include "runtime/combinators.h"

namespace gyrefs::fs {
namespace {

constexpr uint64_t kConcurrentInodeCount = 64;
// Between two attempts of the inodes of one replay that wait for metadata space.
constexpr Duration kSpaceRetryInterval = 250ms;

// What the inodes of one replay share.
struct ReplayState {
  ReplayProgress& progress;
  Semaphore slots{kConcurrentInodeCount};
  Mutex retry_mutex{1};
  // False once a batch has been applied since the last refusal.
  bool lacks_space = false;
};

struct InodeRecords {
  std::map<uint64_t, proto::WriteRecord> write_by_sequence;
  // Of appends and compactions.
  std::vector<proto::WriteRecord> allocations;
  // The last record that has an intent, unless that is empty.
  std::optional<proto::WriteRecord> intent_record;
};

// Returns the write that marks the ranges of an intent as lost. It follows every record of the log, because a
// logged write may have been overwritten in memory.
proto::WriteRecord make_loss_record(const proto::WriteRecord& intent_record, uint64_t sequence,
                                    ClockReading clock) {
  proto::WriteRecord record;
  record.set_sequence(sequence);
  FileTime::parse(intent_record).get_successor().advance_to(clock).serialize(record);
  for (const proto::FileMapping& message : intent_record.intent().ranges()) {
    const Range range = Mapping::parse(message).range;
    if (GYREFS_GUARD(intent_replay)) make_lost_mapping(range).serialize(*record.add_mappings());
    if (GYREFS_GUARD(intent_size)) record.set_minimum_size(std::max(record.minimum_size(), range.end));
  }
  return record;
}

Task<> replay_inode(const NodeContext& context, InodeCache& inodes, ReplayState& state, Incarnation writer,
                    InodeId id, InodeRecords logged) {
  Semaphore::Permit slot = co_await state.slots.acquire();
  // The slot is released meanwhile, so that the inodes without versions are replayed.
  const auto wait_for_space = [&]() -> Task<> {
    state.lacks_space = true;
    state.progress.space_wait_started.set();
    slot.reset();
    Mutex::Permit lock = co_await state.retry_mutex.acquire();
    if (state.lacks_space) co_await context.runtime.sleep_for(kSpaceRetryInterval);
    lock.reset();
    slot = co_await state.slots.acquire();
  };
  const InodeReference inode = inodes.get(id);
  std::vector<proto::WriteRecord> records = std::move(logged.allocations);
  for (auto& [sequence, record] : logged.write_by_sequence) records.push_back(std::move(record));
  for (auto begin = records.begin(); begin != records.end();) {
    const auto end = begin + static_cast<ptrdiff_t>(get_batch_length(begin, records.end(), std::identity()));
    co_await send_write_batch(context, *inode, writer,
                              {std::make_move_iterator(begin), std::make_move_iterator(end)}, wait_for_space);
    state.lacks_space = false;
    context.count_event("probe_replayed_write_batch");
    begin = end;
  }
  if (state.progress.unreplayed_inodes) state.progress.unreplayed_inodes->erase(id);
}

}  // namespace

Task<Status> replay_write_log(const NodeContext& context, InodeCache& inodes, Incarnation writer, Epoch epoch,
                              ReplayProgress& progress) {
  storage::SealedLog log =
      co_await storage::seal_log(context, context.blocks, block::KeySpace::kWriteLog, writer, epoch);

  std::map<InodeId, InodeRecords> records_by_inode;
  std::vector<space::Extent> logged_extents;
  for (const std::string& bytes : log.records) {
    Result<proto::WriteRecord> parsed = parse_stored<proto::WriteRecord>(bytes);
    log.status.Update(parsed.status());
    if (!parsed.ok()) continue;
    proto::WriteRecord& record = *parsed;
    collect_extents(record, logged_extents);
    auto& [writes, allocations, intent_record] = records_by_inode[record.inode()];
    if (record.has_intent())
      intent_record = record.intent().ranges().empty() ? std::nullopt : std::optional(record);
    if (record.kind() == proto::WriteRecord::INTENT) continue;
    const uint64_t sequence = record.sequence();
    if (record.kind() == proto::WriteRecord::COALESCED) {
      context.count_event("probe_replayed_coalesced_record");
      if (GYREFS_GUARD(coalesced_replay)) writes.erase(writes.begin(), writes.upper_bound(sequence));
    }
    const bool is_allocation =
        record.kind() == proto::WriteRecord::APPEND || record.kind() == proto::WriteRecord::COMPACTION;
    (is_allocation ? allocations.emplace_back() : writes[sequence]) = std::move(record);
  }
  if (!GYREFS_GUARD(write_replay)) records_by_inode.clear();

  if (log.status.ok()) {
    const auto ids = std::views::keys(records_by_inode);
    progress.unreplayed_inodes.emplace(ids.begin(), ids.end());
  }

  ReplayState state{progress};
  std::vector<Task<>> steps;
  // The lost part of a damaged log may name extents that files refer to.
  std::optional<std::string> snapshot;
  if (log.status.ok() || !GYREFS_GUARD(lost_log_extents)) snapshot = std::move(log.snapshot);
  steps.push_back(context.extents.release_regions_of(writer, std::move(snapshot), std::move(logged_extents)));
  for (auto& [id, records] : records_by_inode) {
    if (records.intent_record) {
      context.count_event("lost_intent_count");
      context.logger.warn("inode {}: buffered writes of incarnation {} are lost", id, writer);
      const uint64_t sequence = log.base_position + log.records.size() + 1;
      records.write_by_sequence[sequence] =
          make_loss_record(*records.intent_record, sequence, ClockReading::read(context));
    }
    steps.push_back(replay_inode(context, inodes, state, writer, id, std::move(records)));
  }
  co_await run_all(context.runtime, std::move(steps));
  co_return log.status;
}

}  // namespace gyrefs::fs
