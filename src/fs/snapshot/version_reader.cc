#include "fs/snapshot/version_reader.h"

#include <fmt/format.h>

#include "fs/metanode/block_map.h"
#include "fs/metanode/directory.h"
#include "fs/snapshot/version_writer.h"

namespace gyrefs::fs {
namespace {

// Iterates over the stored entries with begin <= key < end.
class EntryCursor {
 public:
  EntryCursor(storage::Object& object, std::string begin, std::string end)
      : object_(object), begin_(std::move(begin)), end_(std::move(end)) {}

  // Returns nullopt at the end.
  Task<Result<std::optional<storage::ObjectEntry>>> take_entry() {
    // Each value can have 64 KiB.
    constexpr size_t kMaxStepCount = 64;
    if (index_ == entries_.size() && entries_.size() == step_count_) {
      step_count_ = std::min(2 * step_count_ + 2, kMaxStepCount);
      CO_ASSIGN_OR_RETURN(entries_, co_await object_.scan(begin_, end_, step_count_));
      if (!entries_.empty()) begin_ = entries_.back().key + '\0';
      index_ = 0;
    }
    if (index_ == entries_.size()) co_return std::nullopt;
    co_return std::move(entries_[index_++]);
  }

 private:
  storage::Object& object_;
  std::string begin_;
  std::string end_;
  std::vector<storage::ObjectEntry> entries_;
  size_t index_ = 0;
  size_t step_count_ = 0;
};

// Iterates over the entries with begin <= key < end that an inode has in one snapshot. It advances through
// the live entries and the versions together, so it skips no entry beyond the one that it returns.
class SnapshotCursor {
 public:
  SnapshotCursor(const LockedInode& inode, cluster::SnapshotId snapshot, const std::string& begin,
                 const std::string& end)
      : inode_(inode),
        snapshot_(snapshot),
        begin_(begin),
        end_(end),
        live_entries_(*inode.object, begin, end),
        versions_(*inode.object, make_version_prefix(begin), make_version_prefix(end + '\xff')) {}

  // Returns nullopt at the end.
  Task<Result<std::optional<Version>>> take_entry() {
    while (true) {
      if (!next_live_entry_) {
        CO_ASSIGN_OR_RETURN(next_live_entry_, co_await take_live_entry());
      }
      if (!next_version_) {
        CO_ASSIGN_OR_RETURN(next_version_, co_await take_version());
      }
      const bool is_live = !next_version_ || (next_live_entry_ && next_live_entry_->key < next_version_->key);
      std::optional<Version> entry = std::exchange(is_live ? next_live_entry_ : next_version_, std::nullopt);
      if (!entry || (entry->birth < snapshot_ && snapshot_ <= entry->death && begin_ <= entry->key &&
                     entry->key < end_))
        co_return entry;
    }
  }

 private:
  Task<Result<std::optional<Version>>> take_live_entry() {
    CO_ASSIGN_OR_RETURN(auto entry, co_await live_entries_.take_entry());
    if (!entry) co_return std::nullopt;
    Version live{.key = std::move(entry->key), .value = std::move(entry->value), .death = kInfinity};
    if (live.is_mapping()) {
      CO_ASSIGN_OR_RETURN(const auto mapping, parse_block_map_entry(live.key, live.value));
      live.birth = mapping.birth();
    } else if (live.key.starts_with(static_cast<char>(KeyPrefix::kExtendedAttribute))) {
      CO_ASSIGN_OR_RETURN(live.birth, co_await read_attribute_birth(inode_, live.key.substr(1)));
    } else {
      CO_ASSIGN_OR_RETURN(const auto record, parse_stored<proto::DirectoryRecord>(live.value));
      live.birth = record.birth();
    }
    co_return live;
  }

  Task<Result<std::optional<Version>>> take_version() {
    CO_ASSIGN_OR_RETURN(const auto entry, co_await versions_.take_entry());
    if (!entry) co_return std::nullopt;
    CO_ASSIGN_OR_RETURN(Version version, parse_version(entry->key, entry->value));
    co_return version;
  }

  const LockedInode& inode_;
  cluster::SnapshotId snapshot_;
  std::string begin_;
  std::string end_;
  EntryCursor live_entries_;
  EntryCursor versions_;
  std::optional<Version> next_live_entry_;
  std::optional<Version> next_version_;
};

Task<Result<proto::Inode>> read_snapshot_record(const LockedInode& inode, cluster::SnapshotId snapshot) {
  if (std::ranges::binary_search(inode.snapshots.ids, snapshot)) {
    if (inode.is_live() && inode.record.birth() < snapshot) co_return inode.record;
    SnapshotCursor cursor(inode, snapshot, make_key(KeyPrefix::kHeader), make_end_key(KeyPrefix::kHeader));
    CO_ASSIGN_OR_RETURN(const auto header, co_await cursor.take_entry());
    if (header) co_return parse_inode(header->value);
  }
  co_return make_error(EIO, fmt::format("inode {} is lost in snapshot {}", inode.get_id(), snapshot));
}

Task<Status> read_snapshot_map(const LockedInode& inode, const proto::ReadSnapshotRequest& request,
                               proto::GetMapReply& reply) {
  const uint64_t size = inode.record.size();
  reply.set_size(size);
  reply.set_generation(inode.record.generation());
  reply.set_end(request.get_map().end());
  Range range = Range{request.get_map().begin(), request.get_map().end()}.intersect({0, size});
  if (GYREFS_GUARD(truncated_snapshot_mappings))
    range.end = std::min(range.end, get_truncation_offset(inode.record));
  if (range.is_empty()) co_return Status();
  SnapshotCursor cursor(inode, request.snapshot(), make_key(KeyPrefix::kMapping, range.begin + 1),
                        make_key(KeyPrefix::kMapping, size + 1));
  while (!range.is_empty()) {
    if (static_cast<size_t>(reply.mappings_size()) == kMaxMapReplyCount) {
      reply.set_end(range.begin);
      break;
    }
    CO_ASSIGN_OR_RETURN(const auto entry, co_await cursor.take_entry());
    if (!entry) break;
    const Mapping mapping = entry->get_mapping();
    if (mapping.range.begin >= range.end) break;
    mapping.get_slice(mapping.range.intersect(range)).serialize(*reply.add_mappings());
    range.begin = mapping.range.end;
  }
  co_return Status();
}

Task<Status> read_snapshot_entries(const LockedInode& inode, const proto::ReadSnapshotRequest& request,
                                   proto::ReadEntriesReply& reply) {
  const proto::ReadEntriesRequest& query = request.read_entries();
  SnapshotCursor cursor(inode, request.snapshot(), query.begin(), query.end());
  for (size_t count = std::min<size_t>(query.max_count(), kMaxEntryReplyCount); count > 0; --count) {
    CO_ASSIGN_OR_RETURN(auto entry, co_await cursor.take_entry());
    if (!entry) break;
    reply.add_keys(std::move(entry->key));
    if (!query.omit_values()) reply.add_values(std::move(entry->value));
  }
  co_return check_entry_reply(cluster::DamageReport(), inode, query, reply);
}

}  // namespace

Task<Result<proto::ReadSnapshotReply>> read_snapshot_state(const NodeContext& context, InodeOwner& owner,
                                                           const proto::ReadSnapshotRequest& request) {
  cluster::Membership& membership = context.membership;
  co_await membership.wait_for_epoch(request.snapshot());
  CO_ASSIGN_OR_RETURN(LockedInode inode, co_await owner.lock(request.inode()));
  if (membership.get_view().snapshots.find_preserved(request.snapshot()) == nullptr)
    co_return make_error(ESTALE, "the snapshot is deleted");
  // From here on, the record is that of the snapshot.
  CO_ASSIGN_OR_RETURN(inode.record, co_await read_snapshot_record(inode, request.snapshot()));
  proto::ReadSnapshotReply reply;
  if (request.has_get_map()) {
    CO_RETURN_IF_ERROR(owner.check_contents(inode));
    CO_RETURN_IF_ERROR(co_await read_snapshot_map(inode, request, *reply.mutable_map()));
  } else if (request.has_read_entries()) {
    CO_RETURN_IF_ERROR(co_await read_snapshot_entries(inode, request, *reply.mutable_entries()));
  } else {
    *reply.mutable_record() = inode.record;
  }
  co_await InodeOwner::unlock_durably(inode);
  co_return reply;
}

}  // namespace gyrefs::fs
