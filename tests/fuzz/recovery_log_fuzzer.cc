// Seals and replays a metadata ring with an arbitrary header, snapshot and record blocks.

#include "fuzz_input.h"
#include "proto/storage.pb.h"
#include "unit/storage/memory_store.h"

namespace gyrefs {
namespace {

constexpr Incarnation kOwner = 1;

std::string make_record(FuzzInput& input) {
  proto::MetadataRecord record;
  for (size_t change_count = input.consume_count(2); change_count > 0; --change_count) {
    proto::MetadataChange& change = *record.add_changes();
    change.set_object_id(input.consume_number());
    change.set_change_counter(input.consume_number());
    std::string operations;
    for (size_t count = input.consume_count(8); count > 0; --count) {
      operations += static_cast<char>(input.consume_count(5));
      const std::string key = input.consume_key();
      storage::append_entry(operations, {key, input.consume_string()});
    }
    change.set_operations(input.damage(operations));
  }
  if (input.ConsumeBool()) record.add_closed_ids(input.consume_number());
  return input.damage(record);
}

void store_ring(FuzzInput& input, storage::MemoryStore& store) {
  const auto store_block = [&](uint64_t index, const google::protobuf::MessageLite& message) {
    store.get_blocks()[{block::KeySpace::kMetadataLog, kOwner, index}] = {{0, 1}, input.damage(message)};
  };
  if (input.ConsumeBool()) {
    proto::LogHeader header;
    header.set_trimmed_position(input.consume_number());
    header.set_begin_block(input.consume_number());
    header.set_end_block(input.consume_number());
    header.set_snapshot_prefix(input.consume_string());
    header.set_snapshot_begin_block(input.consume_number());
    header.set_snapshot_end_block(input.consume_number());
    store_block(0, header);
  }
  for (uint64_t index = 1; index < 16 && input.has_bytes(); ++index) {
    proto::LogBlock block;
    block.set_first_position(input.consume_number());
    block.set_is_continued(input.ConsumeBool());
    for (size_t count = input.consume_count(3); count > 0; --count) block.add_fragments(make_record(input));
    store_block(index, block);
  }
}

Task<> replay_ring(Environment environment, storage::MemoryStore& store) {
  const storage::SealedLog first =
      co_await storage::seal_log(environment, store, block::KeySpace::kMetadataLog, kOwner, 1);
  const storage::SealedLog second =
      co_await storage::seal_log(environment, store, block::KeySpace::kMetadataLog, kOwner, 2);
  GYREFS_CHECK(!first.status.ok() ||
               (second.status.ok() && first.records == second.records && first.snapshot == second.snapshot));
  const Status status = co_await storage::replay_metadata_log(environment, store, kOwner, 3);
  GYREFS_CHECK(second.status.ok() || !status.ok());
}

}  // namespace

void run_fuzz_case(FuzzInput& input) {
  Simulator simulator(1, {.page_size = 128});
  storage::MemoryStore store(simulator);
  store_ring(input, store);
  simulator.run(replay_ring(simulator.get_environment(), store));
}

}  // namespace gyrefs
