#include "fs/write_replay.h"

#include "fs/client/metanode_client.h"
#include "fs/inode_format.h"
#include "runtime/combinators.h"

namespace gyrefs::fs {
namespace {

constexpr uint64_t kConcurrentInodeCount = 64;

struct InodeRecords {
  std::map<uint64_t, proto::WriteRecord> write_by_sequence;
  // Of appends and compactions.
  std::vector<proto::WriteRecord> allocations;
};

Task<> replay_inode(const NodeContext& context, InodeCache& inodes, Semaphore& slots, Incarnation writer,
                    InodeId id, InodeRecords logged) {
  const Semaphore::Permit slot = co_await slots.acquire();
  const InodeReference inode = inodes.get(id);
  std::vector<proto::WriteRecord> records = std::move(logged.allocations);
  for (auto& [sequence, record] : logged.write_by_sequence) records.push_back(std::move(record));
  for (auto begin = records.begin(); begin != records.end();) {
    const auto end = begin + static_cast<ptrdiff_t>(get_batch_length(begin, records.end(), std::identity()));
    co_await send_write_batch(context, *inode, writer,
                              {std::make_move_iterator(begin), std::make_move_iterator(end)});
    context.count_event("probe_replayed_write_batch");
    begin = end;
  }
}

}  // namespace

Task<Status> replay_write_log(const NodeContext& context, InodeCache& inodes, Incarnation writer,
                              Epoch epoch) {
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
    auto& [writes, allocations] = records_by_inode[record.inode()];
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

  Semaphore slots(kConcurrentInodeCount);
  std::vector<Task<>> steps;
  // The lost part of a damaged log may name extents that files refer to.
  std::optional<std::string> snapshot;
  if (log.status.ok() || !GYREFS_GUARD(lost_log_extents)) snapshot = std::move(log.snapshot);
  steps.push_back(context.extents.release_regions_of(writer, std::move(snapshot), std::move(logged_extents)));
  for (auto& [id, records] : records_by_inode) {
    steps.push_back(replay_inode(context, inodes, slots, writer, id, std::move(records)));
  }
  co_await run_all(context.runtime, std::move(steps));
  co_return log.status;
}

}  // namespace gyrefs::fs
