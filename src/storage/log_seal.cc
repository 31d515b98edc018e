#include <absl/strings/str_cat.h>

#include "base/check.h"
#include "proto/storage.pb.h"
#include "runtime/combinators.h"
#include "storage/log_layout.h"
#include "storage/recovery_log.h"

namespace gyrefs::storage {
namespace {

constexpr uint64_t kInitialReadAhead = 4;
constexpr uint64_t kMaxReadAhead = 256;

// The blocks of a ring in index order. An absent or malformed one is nullopt.
using LogBlocks = std::vector<std::optional<proto::LogBlock>>;

// Returns the values of the blocks in `indexes`.
Task<std::vector<block::VersionedValue>> read_blocks(Runtime& runtime, block::VersionedStore& store,
                                                     block::KeySpace ring, Incarnation owner, Range indexes) {
  std::vector<Task<block::VersionedValue>> reads;
  for (; !indexes.is_empty(); ++indexes.begin) reads.push_back(store.read({ring, owner, indexes.begin}));
  return collect_all(runtime, std::move(reads));
}

// Reads the record blocks up to the seal of `header`, or else up to the first absent one that had not been
// durable. A gap is the end of the ring unless a later block shows that it was durable, or `is_damaged`.
Task<LogBlocks> read_record_blocks(Runtime& runtime, block::VersionedStore& store, block::KeySpace ring,
                                   Incarnation owner, const proto::LogHeader& header, bool is_damaged,
                                   PrefetchedBlocks prefetched) {
  const bool is_sealed = header.end_block() != 0;
  Range indexes{header.begin_block(), is_sealed ? header.end_block() : kLossStampBlock};
  LogBlocks blocks;
  std::optional<size_t> first_gap;
  size_t present_count = 0;
  const auto add_block = [&](const std::optional<std::string>& value) {
    std::optional<proto::LogBlock>& block = blocks.emplace_back();
    if (!value) {
      first_gap = first_gap.value_or(blocks.size() - 1);
      return;
    }
    present_count = blocks.size();
    if (!block.emplace().ParseFromString(*value) || block->fragments().empty()) block.reset();
    is_damaged |= block && first_gap && block->durable_end_block() > header.begin_block() + *first_gap;
  };
  for (; !indexes.is_empty() && prefetched.contains(indexes.begin); ++indexes.begin)
    add_block(std::move(prefetched.at(indexes.begin)));
  for (uint64_t read_ahead = kInitialReadAhead;
       !indexes.is_empty() &&
       blocks.size() - present_count < (is_damaged || is_sealed ? kMaxReadAhead : kInitialReadAhead);
       read_ahead = std::min(2 * read_ahead, kMaxReadAhead)) {
    const Range step = indexes.intersect({0, indexes.begin + read_ahead});
    indexes.begin = step.end;
    for (const block::VersionedValue& stored : co_await read_blocks(runtime, store, ring, owner, step))
      add_block(stored.value);
  }
  if (!is_sealed) blocks.resize(is_damaged ? present_count : first_gap.value_or(blocks.size()));
  co_return blocks;
}

// Appends to `log` the complete records of `blocks` after `trimmed_position`. Returns false if some are lost.
bool assemble_records(const Environment& environment, const LogBlocks& blocks, LogPosition trimmed_position,
                      SealedLog& log) {
  bool is_complete = true;
  std::optional<LogPosition> position;
  // nullopt while the rest of a record whose start is lost is skipped.
  std::optional<std::string> record = "";
  bool follows_gap = false;
  for (const std::optional<proto::LogBlock>& block : blocks) {
    if (!block) {
      is_complete = false;
      follows_gap = true;
      continue;
    }
    follows_gap |=
        position ? block->first_position() != *position : block->first_position() > trimmed_position + 1;
    if (std::exchange(follows_gap, false)) {
      is_complete = false;
      record = block->is_continuation() ? std::nullopt : std::optional<std::string>("");
    }
    position = block->first_position();
    for (int index = 0; index < block->fragments_size(); ++index) {
      if (record) *record += block->fragments(index);
      if (block->is_continued() && index + 1 == block->fragments_size()) break;
      if ((*position)++ > trimmed_position && record) log.records.push_back(*std::move(record));
      record = "";
    }
  }
  if (record != "") environment.count_event("probe_log_incomplete_record_dropped");
  return is_complete;
}

// Returns the total loss count of the ring's replica set if the ring has no stamp for it, and otherwise 0.
Task<uint32_t> find_unstamped_loss(block::VersionedStore& store, block::KeySpace ring, Incarnation owner) {
  const block::VersionedValue stamp = co_await store.read({ring, owner, kLossStampBlock});
  co_return stamp.version.counter < stamp.total_loss_count ? stamp.total_loss_count : 0;
}

}  // namespace

Task<> stamp_log(block::VersionedStore& store, block::KeySpace ring, Incarnation owner,
                 std::function<Task<>()> restore_ring) {
  // The count is read first, so the stamp does not cover a further loss during `restore_ring`.
  const uint32_t loss_count = co_await find_unstamped_loss(store, ring, owner);
  if (loss_count == 0) co_return;
  if (restore_ring) co_await restore_ring();
  co_await store.write({ring, owner, kLossStampBlock}, {0, loss_count}, "");
}

Task<> prefetch_log(Runtime& runtime, block::VersionedStore& store, block::KeySpace ring, Incarnation owner,
                    PrefetchedBlocks& blocks) {
  const block::VersionedValue stored_header = co_await store.read({ring, owner, kLogHeaderBlock});
  proto::LogHeader header;
  if (!header.ParseFromString(stored_header.value.value_or(""))) co_return;
  uint64_t index = std::max(header.begin_block(), kFirstRecordBlock);
  for (uint64_t read_ahead = kInitialReadAhead; index < kLossStampBlock;
       read_ahead = std::min(4 * read_ahead, kMaxReadAhead)) {
    const Range step{index, index + read_ahead};
    for (block::VersionedValue& stored : co_await read_blocks(runtime, store, ring, owner, step)) {
      if (!stored.value) co_return;
      blocks[index++] = *std::move(stored.value);
    }
  }
}

Task<SealedLog> seal_log(const Environment& environment, block::VersionedStore& store, block::KeySpace ring,
                         Incarnation owner, Epoch epoch, PrefetchedBlocks prefetched) {
  SealedLog log;
  const auto report_damage = [&](const char* description) {
    log.status = make_error(EIO, absl::StrCat("log ring ", static_cast<int>(ring), " of incarnation ", owner,
                                              " has ", description));
    environment.logger.error("{}", log.status.ToString());
  };

  const block::BlockKey header_key{ring, owner, kLogHeaderBlock};
  const block::VersionedValue stored_header = co_await store.read(header_key);
  const bool is_deleted = !stored_header.value && stored_header.version != block::Version{};
  if (is_deleted) co_return log;
  proto::LogHeader header;
  header.set_begin_block(kFirstRecordBlock);
  if (stored_header.value && (!header.ParseFromString(*stored_header.value) || header.begin_block() == 0)) {
    report_damage("a malformed header");
    co_return log;
  }
  if (stored_header.total_loss_count != 0) {
    if (co_await find_unstamped_loss(store, ring, owner) != 0) report_damage("lost every complete replica");
  }

  const bool is_sealed = header.end_block() != 0;
  const LogBlocks blocks = co_await read_record_blocks(environment.runtime, store, ring, owner, header,
                                                       !log.status.ok(), std::move(prefetched));
  if (!is_sealed) header.set_end_block(header.begin_block() + blocks.size());
  log.header = {std::max(stored_header.version, block::Version{epoch, 1}), header.SerializeAsString()};
  // A seal that was found is rewritten as well: a later attempt than its author may have left a different
  // one in doubt.
  if (stored_header.version.epoch < epoch && GYREFS_GUARD(log_seal)) {
    if (is_sealed) environment.count_event("probe_log_resealed");
    co_await store.write(header_key, log.header.version, *log.header.value);
  }

  log.snapshot = header.snapshot_prefix();
  for (uint64_t index = header.snapshot_begin_block(); index < header.snapshot_end_block();
       index += kMaxReadAhead) {
    const Range step{index, std::min(index + kMaxReadAhead, header.snapshot_end_block())};
    const auto parts = co_await read_blocks(environment.runtime, store, ring, owner, step);
    if (!std::ranges::all_of(parts, [](const auto& part) { return part.value.has_value(); })) {
      report_damage("a missing snapshot block");
      log.snapshot.clear();
      break;
    }
    for (const block::VersionedValue& part : parts) log.snapshot += part.value.value();
  }
  log.snapshot += header.snapshot_suffix();
  log.base_position = header.trimmed_position();
  for (uint64_t index = header.begin_block(); const std::optional<proto::LogBlock>& block : blocks) {
    if (block) log.blocks.emplace_back(index, block->first_position() + block->fragments_size() - 1);
    ++index;
  }
  if (!assemble_records(environment, blocks, header.trimmed_position(), log))
    report_damage("a missing or malformed record block");
  co_return log;
}

Task<> trim_sealed_log(block::VersionedStore& store, block::KeySpace ring, Incarnation owner, SealedLog& log,
                       size_t record_count, std::string snapshot_suffix) {
  proto::LogHeader header;
  GYREFS_CHECK(log.status.ok() && header.ParseFromString(log.header.value.value()));
  header.set_trimmed_position(log.base_position + record_count);
  for (const auto& [index, last_position] : log.blocks) {
    if (last_position <= header.trimmed_position()) header.set_begin_block(index + 1);
  }
  *header.mutable_snapshot_suffix() += snapshot_suffix;
  ++log.header.version.counter;
  log.header.value = header.SerializeAsString();
  co_await store.write({ring, owner, kLogHeaderBlock}, log.header.version, *log.header.value);
  co_await store.erase(ring, owner, std::vector<Range>(1, {kFirstRecordBlock, header.begin_block()}));
}

}  // namespace gyrefs::storage
