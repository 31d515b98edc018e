#include <absl/strings/str_cat.h>

#include "proto/storage.pb.h"
#include "runtime/combinators.h"
#include "storage/log_layout.h"
#include "storage/recovery_log.h"

namespace gyrefs::storage {
namespace {

constexpr uint64_t kInitialReadAhead = 4;
constexpr uint64_t kMaxReadAhead = 256;

// Returns the values of the blocks in `indexes`, up to the first absent one.
Task<std::vector<std::string>> read_consecutive_blocks(Runtime& runtime, block::VersionedStore& store,
                                                       block::KeySpace ring, Incarnation owner,
                                                       Range indexes) {
  std::vector<std::string> values;
  for (uint64_t read_ahead = kInitialReadAhead; !indexes.is_empty();
       read_ahead = std::min(2 * read_ahead, kMaxReadAhead)) {
    std::vector<Task<block::VersionedValue>> reads;
    while (reads.size() < read_ahead && !indexes.is_empty()) {
      reads.push_back(store.read({ring, owner, indexes.begin++}));
    }
    std::vector<block::VersionedValue> blocks = co_await collect_all(runtime, std::move(reads));
    for (block::VersionedValue& block : blocks) {
      if (!block.value) co_return values;
      values.push_back(std::move(*block.value));
    }
  }
  co_return values;
}

// Appends to `log` the complete records of `blocks` after `trimmed_position`. Returns false at a malformed
// block.
bool assemble_records(const Environment& environment, const std::vector<std::string>& blocks,
                      LogPosition trimmed_position, SealedLog& log) {
  std::optional<LogPosition> position;
  std::string record;
  for (const std::string& bytes : blocks) {
    proto::LogBlock block;
    if (!block.ParseFromString(bytes) || block.fragments().empty()) return false;
    if (position ? block.first_position() != *position : block.first_position() > trimmed_position + 1) {
      return false;
    }
    position = block.first_position();
    for (int index = 0; index < block.fragments_size(); ++index) {
      record += block.fragments(index);
      if (block.is_continued() && index + 1 == block.fragments_size()) break;
      if ((*position)++ > trimmed_position) log.records.push_back(record);
      record.clear();
    }
  }
  if (!record.empty()) environment.count_event("probe_log_incomplete_record_dropped");
  return true;
}

}  // namespace

Task<SealedLog> seal_log(const Environment& environment, block::VersionedStore& store, block::KeySpace ring,
                         Incarnation owner, Epoch epoch) {
  SealedLog log;
  const auto report_damage = [&](const char* description) {
    log.status = make_error(EIO, absl::StrCat("log ring ", static_cast<int>(ring), " of incarnation ", owner,
                                              " has a ", description));
    environment.logger.error("{}", log.status.ToString());
  };

  const block::BlockKey header_key{ring, owner, kLogHeaderBlock};
  const block::VersionedValue stored_header = co_await store.read(header_key);
  const bool is_deleted = !stored_header.value && stored_header.version != block::Version{};
  if (is_deleted) co_return log;
  proto::LogHeader header;
  header.set_begin_block(kFirstRecordBlock);
  if (stored_header.value && (!header.ParseFromString(*stored_header.value) || header.begin_block() == 0)) {
    report_damage("malformed header");
    co_return log;
  }

  const bool is_sealed = header.end_block() != 0;
  const std::vector<std::string> blocks = co_await read_consecutive_blocks(
      environment.runtime, store, ring, owner,
      {header.begin_block(), is_sealed ? header.end_block() : kFirstSnapshotBlock});
  if (!is_sealed) header.set_end_block(header.begin_block() + blocks.size());

  // A seal that was found is rewritten as well: a later attempt than its author may have left a different
  // one in doubt.
  if (stored_header.version.epoch < epoch && GYREFS_GUARD(log_seal)) {
    if (is_sealed) environment.count_event("probe_log_resealed");
    co_await store.write(header_key, {epoch, 1}, header.SerializeAsString());
  }

  const Range snapshot_indexes{header.snapshot_begin_block(), header.snapshot_end_block()};
  const std::vector<std::string> snapshot_blocks =
      co_await read_consecutive_blocks(environment.runtime, store, ring, owner, snapshot_indexes);
  if (snapshot_blocks.size() != snapshot_indexes.get_length()) {
    report_damage("missing snapshot block");
    co_return log;
  }
  log.snapshot = header.snapshot_prefix();
  for (const std::string& block : snapshot_blocks) log.snapshot += block;

  if (!assemble_records(environment, blocks, header.trimmed_position(), log)) {
    report_damage("malformed record block");
  } else if (header.begin_block() + blocks.size() != header.end_block()) {
    report_damage("missing record block");
  }
  co_return log;
}

}  // namespace gyrefs::storage
