#pragma once

#include <algorithm>
#include <boost/endian/arithmetic.hpp>
#include <cstring>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/range.h"
#include "base/types.h"

namespace gyrefs::block {

// The fields of on-disk structures: little-endian and without alignment.
using DiskUint32 = boost::endian::little_uint32_t;
using DiskUint64 = boost::endian::little_uint64_t;

// The offsets and sizes, in bytes, of the areas of a block server disk.
struct DiskLayout {
  static constexpr uint64_t kMinDiskSize = 8 * kMiB;
  static constexpr uint64_t kSuperblockOffset = 0;
  // Two sectors.
  static constexpr uint64_t kAnchorOffset = kSectorSize;
  static constexpr uint64_t kBackupSuperblockOffset = 3 * kSectorSize;
  static constexpr uint64_t kLogOffset = 4 * kSectorSize;

  explicit DiskLayout(uint64_t disk_size)
      : data_offset(std::clamp(disk_size / 8 / kMiB * kMiB, 4 * kMiB, 16 * kGiB)),
        log_size(data_offset - kLogOffset),
        data_sector_count(Range{data_offset, disk_size}.get_length() / kSectorSize) {}

  uint64_t get_max_batch_size() const {
    return std::min(4 * kMiB, divide_rounding_up(log_size / 7, kSectorSize) * kSectorSize);
  }
  // Returns the part of the log that may be in use. The rest is for one batch of a client, one of the
  // log compactor, and the local entries, purges and discards that do not wait for space.
  uint64_t get_metadata_capacity() const { return log_size - 2 * get_max_batch_size() - 32 * kSectorSize; }
  // Returns the part of the client's batch that an overfull log uses for live records. Such a log accepts no
  // larger value.
  uint64_t get_metadata_extension_size() const { return get_max_batch_size() / 2 - kSectorSize; }

  // The reserve of the data area consists of a work area and a margin, each of this size.
  uint64_t get_work_area_sector_count() const { return data_sector_count / 64; }

  // True if the sectors, which are numbered from the start of the data area, are one or more of its own.
  bool contains_data_sectors(uint64_t first_sector, uint64_t sector_count) const {
    return sector_count > 0 && first_sector <= data_sector_count &&
           sector_count <= data_sector_count - first_sector;
  }

  // True if the bytes are one or more whole sectors of the data area.
  bool is_in_data_area(uint64_t offset, uint64_t size) const {
    return (offset | size) % kSectorSize == 0 && offset >= data_offset &&
           contains_data_sectors((offset - data_offset) / kSectorSize, size / kSectorSize);
  }

  uint64_t data_offset;
  uint64_t log_size;
  uint64_t data_sector_count;
};

constexpr uint64_t round_up_to_sector(uint64_t size) {
  return divide_rounding_up(size, kSectorSize) * kSectorSize;
}

template <typename Structure>
std::string_view get_structure_bytes(const Structure& structure) {
  return {reinterpret_cast<const char*>(&structure), sizeof structure};
}

// `bytes` has at least the size of the structure.
template <typename Structure>
Structure load_structure(std::string_view bytes) {
  Structure structure{};
  bytes.copy(reinterpret_cast<char*>(&structure), sizeof structure);
  return structure;
}

// A checksummed block is a whole number of sectors, and ends with the CRC32C of all its other bytes.
constexpr uint64_t kBlockChecksumSize = sizeof(DiskUint32);

inline Buffer make_checksummed_block(std::string_view contents) {
  Buffer block = Buffer::allocate(round_up_to_sector(contents.size() + kBlockChecksumSize));
  uint8_t* const trailer = block.data() + block.size() - kBlockChecksumSize;
  std::memcpy(block.data(), contents.data(), contents.size());
  std::fill(block.data() + contents.size(), trailer, 0);
  const DiskUint32 checksum = compute_crc32c(block.data(), block.size() - kBlockChecksumSize);
  std::memcpy(trailer, &checksum, sizeof checksum);
  return block;
}

inline bool has_valid_block_checksum(std::string_view block) {
  const size_t size = block.size() - kBlockChecksumSize;
  return load_structure<DiskUint32>(block.substr(size)) == compute_crc32c(block.data(), size);
}

}  // namespace gyrefs::block
