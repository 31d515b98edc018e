#include "fs/snapshot/version_writer.h"

#include "fs/metanode/block_map.h"

namespace gyrefs::fs {
namespace {

// The bytes by which a stored version exceeds the live entry: its death, its birth and their framing.
constexpr uint64_t kVersionOverhead = 16;
// The same in a page with other mapping versions, whose delta encoding leaves 2 to 4 bytes. The reservation
// of the estimate takes at least twice as much space.
constexpr uint64_t kEncodedMappingVersionOverhead = 5;
// A registration, as a pending entry or as an entry of the root directory.
constexpr uint64_t kRegistrationSize = 64;

}  // namespace

void store_version(LockedInode& inode, InodeChange& change, const Version& version) {
  change.transaction.put(*inode.object, make_version_key(version), serialize_version(version));
  inode.record.set_has_versions(true);
  ++change.version_count;
  change.growth[inode.get_id()] += kVersionOverhead;
}

void preserve_mappings(LockedInode& inode, InodeChange& change, std::vector<Mapping>& displaced) {
  const auto is_covered = [&](const Mapping& mapping) {
    return mapping.kind != Mapping::Kind::kHole && inode.snapshots.covers_live_entry(mapping.birth);
  };
  for (const Mapping& mapping : displaced) {
    if (is_covered(mapping))
      store_version(inode, change, make_mapping_version(mapping, inode.snapshots.epoch));
  }
  std::erase_if(displaced, is_covered);
}

void preserve_directory_entry(LockedInode& directory, InodeChange& change, const std::string& name,
                              proto::DirectoryRecord entry) {
  const Epoch birth = entry.birth();
  if (!directory.snapshots.covers_live_entry(birth)) return;
  const auto store_entry = [&](std::string key) {
    store_version(directory, change,
                  {std::move(key), entry.SerializeAsString(), birth, directory.snapshots.epoch});
  };
  entry.clear_birth();
  entry.clear_name();
  store_entry(make_key(KeyPrefix::kName, name));
  entry.set_name(name);
  store_entry(make_key(KeyPrefix::kCookie, entry.cookie()));
}

Task<Status> preserve_extended_attribute(LockedInode& inode, InodeChange& change, std::string name,
                                         std::optional<std::string> old_value, bool is_removal) {
  const Epoch epoch = inode.snapshots.epoch;
  if (epoch == 0) co_return Status();
  CO_ASSIGN_OR_RETURN(const Epoch birth, co_await read_attribute_birth(inode, name));
  if (old_value && inode.snapshots.covers_live_entry(birth)) {
    store_version(inode, change,
                  {make_key(KeyPrefix::kExtendedAttribute, name), *std::move(old_value), birth, epoch});
  }
  const std::string birth_key = make_key(KeyPrefix::kAttributeBirth, name);
  if (is_removal) {
    change.transaction.erase(*inode.object, birth_key);
  } else {
    proto::StoredVersion message;
    message.set_birth(epoch);
    change.transaction.put(*inode.object, birth_key, message.SerializeAsString());
  }
  co_return Status();
}

void preserve_header(LockedInode& inode, InodeChange& change) {
  const SnapshotCoverage& coverage = inode.snapshots;
  inode.record.set_birth(coverage.epoch);
  if (coverage.ids.empty() || !inode.object->exists()) return;
  const Result<proto::Inode> old_record = parse_inode(inode.object->get_header());
  if (!old_record.ok()) return;
  if (old_record->link_count() > 0 && inode.record.link_count() == 0)
    inode.record.set_unlink_epoch(coverage.epoch);
  if (!coverage.covers_live_entry(old_record->birth())) return;
  const Version header{make_key(KeyPrefix::kHeader), inode.object->get_header(), old_record->birth(),
                       coverage.epoch};
  store_version(inode, change, header);
  proto::PendingFrees pending;
  *pending.mutable_registration() = make_registration(inode.get_id(), old_record->project(), header);
  add_pending_entry(inode, change, pending);
  change.growth[inode.get_id()] += header.value.size() + kRegistrationSize;
  change.growth[kRootInode] += kRegistrationSize;
}

uint64_t estimate_mapping_versions(const LockedInode& inode, const std::vector<Mapping>& mappings) {
  const auto is_covered = [&](const Mapping& mapping) {
    return inode.snapshots.covers_live_entry(mapping.birth);
  };
  return kEncodedMappingVersionOverhead * std::ranges::count_if(mappings, is_covered);
}

uint64_t estimate_header_version(const LockedInode& inode) {
  if (!inode.snapshots.covers_live_entry(inode.record.birth())) return 0;
  return kVersionOverhead + inode.object->get_header().size() + 2 * kRegistrationSize;
}

Task<Result<Epoch>> read_attribute_birth(const LockedInode& inode, std::string name) {
  CO_ASSIGN_OR_RETURN(const auto message,
                      co_await inode.get<proto::StoredVersion>(make_key(KeyPrefix::kAttributeBirth, name)));
  co_return message ? message->birth() : 0;
}

}  // namespace gyrefs::fs
