// Recovers a block server's disk log from anchors and batches with valid checksums and arbitrary
// contents.

#include "block/server/disk_log.h"
#include "fuzz_input.h"
#include "simulator/simulator.h"

namespace gyrefs {
namespace {

constexpr uint64_t kLogId = 1;

std::string encode_number(uint64_t number) {
  return std::string(block::get_structure_bytes(block::DiskUint64(number)));
}
std::string encode_size(size_t size) {
  return std::string(block::get_structure_bytes(block::DiskUint32(size)));
}

std::string make_batch(FuzzInput& input, uint64_t position) {
  std::string records;
  for (size_t count = input.consume_count(4); count > 0; --count) {
    const std::string value = input.consume_string();
    records += static_cast<char>(input.consume_count(5));
    records.append(block::MetadataRecord::kHeaderSize - 1 - sizeof(block::DiskUint32), '\0');
    records += encode_size(value.size()) + value;
  }
  const std::string prefix = encode_number(kLogId) + encode_number(position);
  return input.damage(prefix + encode_size(prefix.size() + sizeof(block::DiskUint32) + records.size()) +
                      records);
}

void write_log(FuzzInput& input, SimulatedDisk& disk) {
  const auto write_block = [&](uint64_t offset, const std::string& contents) {
    disk.write_now(offset, block::make_checksummed_block(contents).get_view());
  };
  for (const uint64_t slot : {0, 1}) {
    std::string anchor = encode_number(kLogId);
    // The tail and the durable end.
    for (int index = 0; index < 2; ++index) anchor += encode_number(input.consume_number() * kSectorSize);
    write_block(block::DiskLayout::kAnchorOffset + slot * kSectorSize, input.damage(anchor));
  }
  for (size_t count = input.consume_count(6); count > 0; --count) {
    const uint64_t position = input.consume_count(8) * kSectorSize;
    write_block(block::DiskLayout::kLogOffset + position, make_batch(input, position));
  }
}

}  // namespace

void run_fuzz_case(FuzzInput& input) {
  Simulator simulator;
  block::DiskLayout layout(block::DiskLayout::kMinDiskSize);
  layout.log_size = 16 * kSectorSize;
  SimulatedDisk& disk = simulator.add_disk(block::DiskLayout::kMinDiskSize);
  write_log(input, disk);
  block::DiskLog log(simulator.get_environment(), disk, layout);
  const Status status =
      simulator.run(log.recover([&](const block::MetadataRecord& record, block::ValueLocation location) {
        GYREFS_CHECK(record.value.size() == location.size && location.size <= log.get_max_batch_size());
      }));
  // The next commit relies on these.
  GYREFS_CHECK(!status.ok() ||
               (log.get_end() % kSectorSize == 0 && log.get_end() - log.get_tail() <= log.get_capacity()));
}

}  // namespace gyrefs
