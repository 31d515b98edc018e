#include "block/server/superblock.h"

#include <array>
#include <bit>
#include <numeric>

#include "base/duration_format.h"
#include "block/placement.h"
#include "block/server/block_server.h"
#include "block/server/disk_log.h"
#include "block/server/monitored_disk.h"
#include "runtime/combinators.h"

namespace gyrefs::block {
namespace {

constexpr std::array<char, 8> kMagic{'G', 'Y', 'R', 'E', 'D', 'I', 'S', 'K'};
constexpr uint32_t kOldestFormatVersion = 1;
constexpr uint32_t kFormatVersion = 6;
// An added block server has no fixed index in the configuration. This bit and a hash of its name take the
// place of one.
constexpr uint32_t kAddedBit = uint32_t{1} << 31;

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
  // In nanoseconds. Format version 1 has 0 here.
  DiskUint64 lease_duration;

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
      !server.is_initial() ? kAddedBit | compute_crc32c(server.name.data(), server.name.size()) : disk_id,
      0,
      disk_size,
      placement.get_disk_count(),
      config.fault_tolerance,
      placement.get_fingerprint(),
      {},
      config.lease_duration.count()};
  if (config.cluster_name.size() > superblock.cluster_name.size()) {
    return make_error(EINVAL,
                      fmt::format("cluster_name is longer than {} bytes", superblock.cluster_name.size()));
  }
  std::ranges::copy(config.cluster_name, superblock.cluster_name.begin());
  return superblock;
}

// `key` is what the user must correct in the configuration file.
template <typename T>
Status check_setting(std::string_view name, T stored, T configured, std::string_view key = {}) {
  if (stored == configured) return {};
  return make_error(EINVAL, fmt::format("the disk was formatted with {} {}, but the configuration has {} {}",
                                        name, stored, key.empty() ? name : key, configured));
}

Status check_superblock(const Superblock& stored, const Superblock& expected) {
  RETURN_IF_ERROR(
      check_setting("cluster name", stored.get_cluster_name(), expected.get_cluster_name(), "cluster_name"));
  if (stored.disk_id != expected.disk_id && ((stored.disk_id | expected.disk_id) & kAddedBit) != 0) {
    return make_error(
        EINVAL, "the disk was formatted for a block server with another name, added or data_only setting");
  }
  RETURN_IF_ERROR(check_setting<uint64_t>("block server index", stored.disk_id, expected.disk_id,
                                          "this name at block_server index"));
  RETURN_IF_ERROR(check_setting<uint64_t>("disk_size", stored.disk_size, expected.disk_size));
  if (stored.block_server_count != expected.block_server_count) {
    return make_error(EINVAL,
                      fmt::format("the disk was formatted with block server count {}, but the configuration "
                                  "has {} block_server entries; an added block server needs added = true",
                                  stored.block_server_count.value(), expected.block_server_count.value()));
  }
  RETURN_IF_ERROR(
      check_setting<uint64_t>("fault_tolerance", stored.fault_tolerance, expected.fault_tolerance));
  return check_setting<uint64_t>("failure group fingerprint", stored.placement_fingerprint,
                                 expected.placement_fingerprint, "failure_group values with the fingerprint");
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

Buffer encode_superblock(const Superblock& superblock) {
  return make_checksummed_block(get_structure_bytes(superblock));
}

Task<Status> write_format(Runtime& runtime, Disk& disk, Superblock superblock, Integrity integrity) {
  const Buffer sector = encode_superblock(superblock);
  CO_RETURN_IF_ERROR(co_await write_durably(disk, DiskLayout::kBackupSuperblockOffset, sector));
  CO_RETURN_IF_ERROR(co_await DiskLog::format(runtime, disk, integrity));
  co_return co_await write_durably(disk, DiskLayout::kSuperblockOffset, sector);
}

bool is_valid_superblock(const Buffer& sector) {
  return load_structure<Superblock>(sector.get_view()).magic == kMagic &&
         has_valid_block_checksum(sector.get_view());
}

// Distinguishes a torn or corrupt primary superblock from foreign data that has overwritten it.
bool is_damaged_copy(const Buffer& primary, const Buffer& backup) {
  // fdisk keeps the first 440 bytes as boot code, and with them the magic.
  constexpr size_t kMbrSignatureOffset = 510;
  if (primary.get_view().substr(kMbrSignatureOffset).starts_with("\x55\xAA")) return false;
  return load_structure<Superblock>(primary.get_view()).magic == kMagic ||
         std::ranges::equal(primary.get_view(), backup.get_view(),
                            [](char actual, char expected) { return actual == 0 || actual == expected; });
}

// True for a primary superblock with a few flipped bits, a misdirected anchor or batch, or random bytes.
// Formats that take only the first sector, such as a partition table or swap space, leave runs of zeros in
// it.
bool is_corrupt_sector(const Buffer& primary, const Buffer& backup) {
  constexpr int kMaxFlippedBitCount = 8;
  constexpr size_t kMinZeroRunLength = 32;
  const int flipped_bit_count = std::transform_reduce(
      primary.data(), primary.data() + kSectorSize, backup.data(), 0, std::plus(),
      [](uint8_t first, uint8_t second) { return std::popcount<uint8_t>(first ^ second); });
  return flipped_bit_count <= kMaxFlippedBitCount || has_valid_block_checksum(primary.get_view()) ||
         std::ranges::search_n(primary.get_view(), kMinZeroRunLength, '\0').empty();
}

// `sectors` is the start of the disk.
bool has_valid_anchors(const Buffer& sectors) {
  return std::ranges::all_of(std::array{0, 1}, [&](uint64_t slot) {
    return has_valid_block_checksum(
        sectors.get_view().substr(DiskLayout::kAnchorOffset + slot * kSectorSize, kSectorSize));
  });
}

// The two copies of the superblock on a disk.
struct SuperblockCopies {
  Buffer primary;
  Buffer backup;
  bool is_primary_valid = false;
  // Empty on a zeroed disk.
  std::optional<Superblock> stored{};
};

// Fails unless the disk is zeroed, or has a supported format version and the layout of `expected`.
Task<Result<SuperblockCopies>> read_superblock(const Environment& environment, Disk& raw_disk,
                                               const Superblock& expected) {
  // An unreadable copy reads as zeros, so it is restored like a torn one.
  MonitoredDisk disk(environment, raw_disk);
  CO_ASSIGN_OR_RETURN(const Buffer sectors, co_await disk.read(0, DiskLayout::kLogOffset));
  SuperblockCopies copies{sectors.get_slice(DiskLayout::kSuperblockOffset, kSectorSize),
                          sectors.get_slice(DiskLayout::kBackupSuperblockOffset, kSectorSize)};
  copies.is_primary_valid = is_valid_superblock(copies.primary);
  const bool uses_backup = !copies.is_primary_valid && is_valid_superblock(copies.backup) &&
                           (is_damaged_copy(copies.primary, copies.backup) ||
                            (has_valid_anchors(sectors) && is_corrupt_sector(copies.primary, copies.backup)));
  // A newer format may have another checksum, so its version counts without a valid one.
  const auto stored = load_structure<Superblock>((uses_backup ? copies.backup : copies.primary).get_view());
  if (stored.magic == kMagic && stored.format_version > kFormatVersion) {
    co_return make_error(ENOTSUP,
                         fmt::format("the disk has the newer format version {}; this program supports {}",
                                     stored.format_version.value(), kFormatVersion));
  }
  if (!copies.is_primary_valid && !uses_backup) {
    if (is_valid_superblock(copies.backup) && has_valid_anchors(sectors)) {
      co_return make_error(EINVAL,
                           "the first sector of the disk holds foreign data, but a GyreFS log follows it; if "
                           "nothing else uses the disk, overwrite its first 4096 bytes with zeros");
    }
    CO_ASSIGN_OR_RETURN(const bool is_zeroed, co_await is_disk_zeroed(environment.runtime, disk));
    if (!is_zeroed) co_return make_error(EINVAL, "the disk holds foreign data: it has no GyreFS superblock");
    co_return copies;
  }
  if (stored.format_version < kOldestFormatVersion) {
    co_return make_error(ENOTSUP,
                         fmt::format("the disk has the format version {}; this program supports {} to {}",
                                     stored.format_version.value(), kOldestFormatVersion, kFormatVersion));
  }
  CO_RETURN_IF_ERROR(check_superblock(stored, expected));
  copies.stored = stored;
  co_return copies;
}

// Writes `sector` to each copy that differs from it. The valid copy comes last, so a torn write leaves the
// other one intact.
Task<Status> update_superblock(Disk& disk, const SuperblockCopies& copies, Buffer sector) {
  std::array targets{std::pair(DiskLayout::kBackupSuperblockOffset, copies.backup),
                     std::pair(DiskLayout::kSuperblockOffset, copies.primary)};
  if (!copies.is_primary_valid) std::ranges::reverse(targets);
  for (const auto& [offset, contents] : targets) {
    if (contents.get_view() != sector.get_view())
      CO_RETURN_IF_ERROR(co_await write_durably(disk, offset, sector));
  }
  co_return Status();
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

Task<Result<StoredSettings>> read_stored_settings(const Environment& environment, Disk& disk,
                                                  DiskId disk_id) {
  CO_ASSIGN_OR_RETURN(const Superblock expected, make_superblock(environment.config, disk, disk_id));
  CO_ASSIGN_OR_RETURN(const SuperblockCopies copies, co_await read_superblock(environment, disk, expected));
  if (!copies.stored) co_return StoredSettings{};
  co_return StoredSettings{.lease_duration = Duration(copies.stored->lease_duration.value()),
                           .has_current_format = copies.stored->format_version == kFormatVersion};
}

Task<Result<DiskIdentity>> load_superblock(const Environment& environment, Disk& disk, DiskId disk_id) {
  CO_ASSIGN_OR_RETURN(Superblock superblock, make_superblock(environment.config, disk, disk_id));
  const DiskLayout layout(superblock.disk_size);
  CO_ASSIGN_OR_RETURN(const SuperblockCopies copies, co_await read_superblock(environment, disk, superblock));
  if (!copies.stored) {
    environment.count_event("probe_disk_replaced");
    environment.logger.warn("disk {} is zeroed; formatting it as a replacement", disk_id);
    CO_RETURN_IF_ERROR(
        co_await write_format(environment.runtime, disk, superblock, proto::ReplicaState::EMPTY));
    co_return DiskIdentity{0, layout, encode_superblock(superblock)};
  }

  const Superblock& stored = *copies.stored;
  if (stored.format_version != kFormatVersion) {
    environment.logger.info("migrating the disk from format version {} to {}", stored.format_version.value(),
                            kFormatVersion);
  } else if (stored.lease_duration != superblock.lease_duration) {
    environment.logger.info("changing the stored lease_duration from {} to {}",
                            format_duration(Duration(stored.lease_duration)),
                            format_duration(environment.config.lease_duration));
  } else if (copies.primary.get_view() != copies.backup.get_view()) {
    environment.count_event("probe_superblock_restored");
  }
  superblock.cluster_id = stored.cluster_id;
  CO_RETURN_IF_ERROR(co_await update_superblock(disk, copies, encode_superblock(superblock)));
  co_return DiskIdentity{stored.cluster_id, layout, encode_superblock(superblock)};
}

Task<Result<bool>> is_disk_blank(const Environment& environment, Disk& disk, DiskId disk_id) {
  CO_ASSIGN_OR_RETURN(const Superblock expected, make_superblock(environment.config, disk, disk_id));
  CO_ASSIGN_OR_RETURN(const SuperblockCopies copies, co_await read_superblock(environment, disk, expected));
  co_return !copies.stored;
}

}  // namespace gyrefs::block
