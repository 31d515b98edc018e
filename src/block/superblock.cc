#include "block/superblock.h"

#include <array>

#include "block/block_server.h"
#include "block/metadata_log.h"
#include "block/placement.h"
#include "runtime/combinators.h"

namespace gyrefs {
namespace {

constexpr std::array<char, 8> kMagic{'G', 'Y', 'R', 'E', 'D', 'I', 'S', 'K'};
constexpr uint32_t kFormatVersion = 1;
// A data-only block server has no fixed index in the configuration. This bit and a hash of its name take the
// place of one.
constexpr uint32_t kDataOnlyBit = uint32_t{1} << 31;

struct Superblock {
  std::array<char, 8> magic;
  DiskUint32 format_version;
  DiskUint32 disk_id;
  DiskUint64 cluster_id;
  DiskUint64 disk_size;
  DiskUint32 block_server_count;
  DiskUint32 fault_tolerance;
  DiskUint64 placement_fingerprint;
  // Padded with zeros.
  std::array<char, 256> cluster_name;

  std::string_view get_cluster_name() const {
    return {cluster_name.begin(), std::ranges::find(cluster_name, '\0')};
  }
};

// Returns the superblock that the configuration prescribes, without a cluster id.
Result<Superblock> make_superblock(const Config& config, const Disk& disk, DiskId disk_id) {
  if (disk_id >= config.block_servers.size()) {
    return make_error(EINVAL, fmt::format("disk id {} is not in the configuration", disk_id));
  }
  const Placement placement(config);
  if (!placement.is_valid()) {
    return make_error(EINVAL, fmt::format("fault_tolerance {} needs {} failure groups",
                                          config.fault_tolerance, 2 * config.fault_tolerance + 1));
  }
  const BlockServerConfig& server = config.block_servers[disk_id];
  const uint64_t disk_size = server.disk_size;
  if (disk_size < DiskLayout::kMinDiskSize || disk_size > disk.get_size()) {
    return make_error(EINVAL, fmt::format("disk_size {} must be between {} and the size of the disk, {}",
                                          disk_size, DiskLayout::kMinDiskSize, disk.get_size()));
  }
  Superblock superblock{
      kMagic,
      kFormatVersion,
      server.is_data_only ? kDataOnlyBit | compute_crc32c(server.name.data(), server.name.size()) : disk_id,
      0,
      disk_size,
      placement.get_disk_count(),
      config.fault_tolerance,
      placement.get_fingerprint(),
      {}};
  if (config.cluster_name.size() > superblock.cluster_name.size()) {
    return make_error(EINVAL,
                      fmt::format("cluster_name is longer than {} bytes", superblock.cluster_name.size()));
  }
  std::ranges::copy(config.cluster_name, superblock.cluster_name.begin());
  return superblock;
}

template <typename T>
Status check_setting(std::string_view name, T stored, T configured) {
  if (stored == configured) return {};
  return make_error(EINVAL, fmt::format("the disk was formatted with {} {}, but the configuration has {}",
                                        name, stored, configured));
}

Status check_superblock(const Superblock& stored, const Superblock& expected) {
  RETURN_IF_ERROR(check_setting("cluster name", stored.get_cluster_name(), expected.get_cluster_name()));
  if (stored.disk_id != expected.disk_id && ((stored.disk_id | expected.disk_id) & kDataOnlyBit) != 0) {
    return make_error(EINVAL,
                      "the disk was formatted for a block server with another name or data_only setting");
  }
  RETURN_IF_ERROR(check_setting<uint64_t>("block server index", stored.disk_id, expected.disk_id));
  RETURN_IF_ERROR(check_setting<uint64_t>("disk_size", stored.disk_size, expected.disk_size));
  if (stored.block_server_count != expected.block_server_count) {
    return make_error(EINVAL,
                      fmt::format("the disk was formatted with block server count {}, but the configuration "
                                  "has {}; an added block server needs data_only = true",
                                  stored.block_server_count.value(), expected.block_server_count.value()));
  }
  RETURN_IF_ERROR(
      check_setting<uint64_t>("fault_tolerance", stored.fault_tolerance, expected.fault_tolerance));
  return check_setting<uint64_t>("failure group fingerprint", stored.placement_fingerprint,
                                 expected.placement_fingerprint);
}

// Tests both ends of the disk, where partition tables and file systems keep their signatures, and samples
// the rest. Ignores the backup superblock, which an interrupted format may have left torn.
Task<Result<bool>> is_disk_zeroed(Runtime& runtime, Disk& disk) {
  constexpr uint64_t kEndSize = 256 * kKiB;
  constexpr uint64_t kSampleCount = 32;
  const uint64_t sector_count = disk.get_size() / kSectorSize;
  std::vector<Task<Result<Buffer>>> reads;
  reads.push_back(disk.read(0, DiskLayout::kBackupSuperblockOffset));
  reads.push_back(disk.read(DiskLayout::kLogOffset, kEndSize));
  reads.push_back(disk.read(sector_count * kSectorSize - kEndSize, kEndSize));
  for (uint64_t sample = 1; sample < kSampleCount; ++sample) {
    reads.push_back(disk.read(sector_count * sample / kSampleCount * kSectorSize, kSectorSize));
  }
  for (const Result<Buffer>& buffer : co_await collect_all(runtime, std::move(reads))) {
    CO_RETURN_IF_ERROR(buffer);
    if (buffer->data()[0] != 0 || std::memcmp(buffer->data(), buffer->data() + 1, buffer->size() - 1) != 0) {
      co_return false;
    }
  }
  co_return true;
}

Task<Status> write_durably(Disk& disk, uint64_t offset, Buffer sector) {
  CO_RETURN_IF_ERROR(co_await disk.write(offset, std::move(sector)));
  co_return co_await disk.sync();
}

Task<Status> write_format(Runtime& runtime, Disk& disk, Superblock superblock, Integrity integrity) {
  const Buffer sector = make_checksummed_block(get_structure_bytes(superblock));
  CO_RETURN_IF_ERROR(co_await write_durably(disk, DiskLayout::kBackupSuperblockOffset, sector));
  CO_RETURN_IF_ERROR(co_await MetadataLog::format(runtime, disk, integrity));
  co_return co_await write_durably(disk, DiskLayout::kSuperblockOffset, sector);
}

bool is_valid_superblock(const Buffer& sector) {
  return load_structure<Superblock>(sector.get_view()).magic == kMagic &&
         has_valid_block_checksum(sector.get_view());
}

// Distinguishes a torn or corrupt primary superblock from foreign data that has overwritten it.
bool is_damaged_copy(const Buffer& primary, const Buffer& backup) {
  return load_structure<Superblock>(primary.get_view()).magic == kMagic ||
         std::ranges::equal(primary.get_view(), backup.get_view(),
                            [](char actual, char expected) { return actual == 0 || actual == expected; });
}

}  // namespace

Task<Status> format_disk(const Environment& environment, Disk& disk, DiskId disk_id, uint64_t cluster_id,
                         bool overwrite) {
  CO_ASSIGN_OR_RETURN(Superblock superblock, make_superblock(environment.config, disk, disk_id));
  superblock.cluster_id = cluster_id;
  if (!overwrite) {
    CO_ASSIGN_OR_RETURN(const bool is_zeroed, co_await is_disk_zeroed(environment.runtime, disk));
    if (!is_zeroed) co_return make_error(EEXIST, "the disk already holds data");
  }
  co_return co_await write_format(environment.runtime, disk, superblock, proto::ReplicaState::COMPLETE);
}

Task<Result<DiskIdentity>> load_superblock(const Environment& environment, Disk& disk, DiskId disk_id) {
  CO_ASSIGN_OR_RETURN(const Superblock expected, make_superblock(environment.config, disk, disk_id));
  const DiskLayout layout(expected.disk_size);
  CO_ASSIGN_OR_RETURN(const Buffer sectors, co_await disk.read(0, DiskLayout::kLogOffset));
  const Buffer primary = sectors.get_slice(DiskLayout::kSuperblockOffset, kSectorSize);
  const Buffer backup = sectors.get_slice(DiskLayout::kBackupSuperblockOffset, kSectorSize);

  const auto unverified = load_structure<Superblock>(primary.get_view());
  if (unverified.magic == kMagic && unverified.format_version > kFormatVersion) {
    co_return make_error(ENOTSUP,
                         fmt::format("the disk has the newer format version {}; this program supports {}",
                                     unverified.format_version.value(), kFormatVersion));
  }
  const bool is_primary_valid = is_valid_superblock(primary);
  if (!is_primary_valid && !(is_valid_superblock(backup) && is_damaged_copy(primary, backup))) {
    CO_ASSIGN_OR_RETURN(const bool is_zeroed, co_await is_disk_zeroed(environment.runtime, disk));
    if (!is_zeroed) co_return make_error(EINVAL, "the disk holds foreign data: it has no GyreFS superblock");
    environment.count_event("probe_disk_replaced");
    environment.logger.warn("disk {} is zeroed; formatting it as a replacement", disk_id);
    CO_RETURN_IF_ERROR(
        co_await write_format(environment.runtime, disk, expected, proto::ReplicaState::EMPTY));
    co_return DiskIdentity{0, layout};
  }

  const Buffer& valid = is_primary_valid ? primary : backup;
  const auto stored = load_structure<Superblock>(valid.get_view());
  CO_RETURN_IF_ERROR(check_setting<uint64_t>("format version", stored.format_version, kFormatVersion));
  CO_RETURN_IF_ERROR(check_superblock(stored, expected));
  if (primary.get_view() != backup.get_view()) {
    environment.count_event("probe_superblock_restored");
    const uint64_t offset =
        is_primary_valid ? DiskLayout::kBackupSuperblockOffset : DiskLayout::kSuperblockOffset;
    CO_RETURN_IF_ERROR(co_await write_durably(disk, offset, valid));
  }
  co_return DiskIdentity{stored.cluster_id, layout};
}

}  // namespace gyrefs
