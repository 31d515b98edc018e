// Gives arbitrary attributes, block map entries and directory entries to fsck and to the block map reader.

#include <sys/stat.h>

#include "fs/metanode/block_map.h"
#include "fsck/inode_checker.h"
#include "fsck/namespace_checker.h"
#include "fuzz_input.h"
#include "unit/storage/memory_store.h"

namespace gyrefs {
namespace {

std::string make_header(FuzzInput& input) {
  proto::Inode record;
  record.set_mode(input.ConsumeBool() ? S_IFDIR : S_IFREG);
  record.set_size(input.consume_number());
  record.set_allocated_bytes(input.consume_number());
  record.set_link_count(input.consume_number());
  record.set_parent(input.consume_number());
  return input.damage(record);
}

storage::ObjectEntry make_mapping_entry(FuzzInput& input) {
  proto::FileMapping mapping;
  mapping.set_offset(input.consume_number());
  mapping.set_length(input.consume_number());
  mapping.set_region_offset(input.consume_number());
  if (input.ConsumeBool()) mapping.set_region(input.consume_number());
  if (input.ConsumeBool()) mapping.set_data(std::string(input.consume_count(16), 'd'));
  return {input.damage(fs::make_key(fs::KeyPrefix::kMapping, mapping.offset() + mapping.length())),
          input.damage(mapping)};
}

storage::ObjectEntry make_directory_entry(FuzzInput& input) {
  proto::DirectoryRecord record;
  record.set_inode(input.consume_number());
  record.set_type(input.ConsumeBool() ? S_IFDIR : S_IFREG);
  record.set_cookie(input.consume_number());
  const std::string key = input.ConsumeBool() ? fs::make_key(fs::KeyPrefix::kCookie, record.cookie())
                                              : fs::make_key(fs::KeyPrefix::kName, input.consume_key());
  return {input.damage(key), input.damage(record)};
}

// What the reader returns must be usable: not empty, in order, and within the range that was requested.
Task<Status> check_block_map(storage::ObjectStore& objects, InodeId id,
                             std::vector<storage::ObjectEntry> entries, Range range) {
  fs::LockedInode inode{.object = objects.open_new(id)};
  inode.lock = co_await inode.object->lock();
  storage::Transaction transaction;
  transaction.set_header(*inode.object, "");
  for (const storage::ObjectEntry& entry : entries) transaction.put(*inode.object, entry.key, entry.value);
  CO_RETURN_IF_ERROR(co_await objects.apply(std::move(transaction)));

  CO_ASSIGN_OR_RETURN(const std::vector<fs::Mapping> mappings,
                      co_await fs::read_block_map(inode, range, 1000));
  uint64_t previous_end = 0;
  fs::MappingSet set;
  for (const fs::Mapping& mapping : mappings) {
    GYREFS_CHECK(mapping.range.overlaps(range) && mapping.range.begin >= previous_end);
    previous_end = mapping.range.end;
    set.overwrite(mapping);
  }
  GYREFS_CHECK(set.get_mappings(range).size() == mappings.size());
  co_return Status();
}

}  // namespace

void run_fuzz_case(FuzzInput& input) {
  Simulator simulator;
  storage::MemoryStore store(simulator);
  storage::ObjectStore objects(simulator.get_environment(), store, 1);
  fsck::Findings findings;
  const std::vector<std::string>& problems = findings.report.problems;
  const cluster::SnapshotList snapshots;
  fsck::InodeChecker checker(findings, snapshots);
  for (InodeId id = kRootInode; id < 8 && input.has_bytes(); ++id) {
    std::vector<storage::ObjectEntry> entries(input.consume_count(6));
    for (storage::ObjectEntry& entry : entries) {
      entry = input.ConsumeBool() ? make_directory_entry(input) : make_mapping_entry(input);
    }
    std::ranges::sort(entries, {}, &storage::ObjectEntry::key);
    const size_t problem_count = problems.size();
    checker.add_inode(id, {.exists = true, .header = make_header(input), .entries = entries});
    const Range range{input.consume_number(), input.consume_number()};
    const Status status = simulator.run(check_block_map(objects, id, entries, range));
    // fsck reports every block map that a node refuses.
    GYREFS_CHECK(!has_error(status, EIO) || problems.size() > problem_count);
  }
  fsck::check_namespace(findings);
  checker.check_allocation({});
}

}  // namespace gyrefs
