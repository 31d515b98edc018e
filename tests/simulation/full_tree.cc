#include "simulation/full_tree.h"

#include <linux/posix_acl.h>
#include <sys/stat.h>

#include "fs/acl.h"
#include "fs/snapshot/snapshot_admin.h"
#include "simulation/cells.h"
#include "simulation/quota_commands.h"
#include "simulation/snapshot_commands.h"

namespace gyrefs {
namespace {

constexpr size_t kMarkerSize = 20 * kKiB;
constexpr uint32_t kMarkerValue = 7;

}  // namespace

Status FullTree::check_result(const Status& status, std::string_view description, bool may_lack_space) {
  reset_progress_time();
  if (has_error(status, ENOSPC)) simulator_.get_environment().count_event("probe_full_tree_enospc");
  if (status.ok() || (may_lack_space && has_error(status, ENOSPC))) return {};
  return make_error(EIO, fmt::format("{} has failed: {}", description, status.ToString()));
}

std::string FullTree::make_acl(size_t entry_count) {
  std::vector<fs::AclEntry> entries{{ACL_USER_OBJ, 7}};
  for (uint32_t user_id = 0; entries.size() <= entry_count;)
    entries.push_back({ACL_USER, 6, user_id += 1 + simulator_.get_random_below(1 << 20)});
  entries.insert(entries.end(), {{ACL_GROUP_OBJ, 0}, {ACL_MASK, 7}, {ACL_OTHER, 0}});
  return fs::encode_acl(entries);
}

Task<Status> FullTree::populate(fs::FileSystem& fs, uint64_t metadata_bytes) {
  CO_ASSIGN_OR_RETURN(const auto directory, co_await fs.create(kRootInode, name_, {.mode = S_IFDIR}));
  directory_ = directory.inode;
  CO_ASSIGN_OR_RETURN(const auto marker, co_await fs.create(directory_, "marker", {.mode = S_IFREG}));
  CO_ASSIGN_OR_RETURN(const fs::FileHandle file, co_await fs.open(marker.inode));
  CO_RETURN_IF_ERROR(co_await fs.write(file, 0, encode_cells({kMarkerValue}, kMarkerSize)));
  CO_RETURN_IF_ERROR(co_await fs.close(file));
  // Extents are the costliest to simulate, so few trees have many.
  const uint64_t extent_bytes = metadata_bytes / (simulator_.get_random_below(4) == 0 ? 2 : 32);
  CO_RETURN_IF_ERROR(check_result(co_await write_fragmented_files(fs, extent_bytes), "a small write"));
  co_return check_result(co_await create_inodes(fs, metadata_bytes - extent_bytes), "a creation");
}

Task<Status> FullTree::create_inodes(fs::FileSystem& fs, uint64_t metadata_bytes) {
  constexpr uint64_t kMaxInodeCount = 1000;
  constexpr uint64_t kInodeSize = 128;
  constexpr uint64_t kAclEntrySize = 8;
  const uint64_t extra_size = std::array<uint64_t, 4>{0, 800, 2000, 4000}[simulator_.get_random_below(4)];
  fs::NewInode properties{.mode = S_IFREG | 0644};
  if (extra_size > 0 && simulator_.get_random_bool(0.3)) {
    properties = {.mode = S_IFLNK | 0777, .symlink_target = std::string(extra_size, 't')};
  } else if (extra_size > 0) {
    const fs::AttributeChanges changes{.default_acl = make_acl(extra_size / kAclEntrySize)};
    CO_RETURN_IF_ERROR((co_await fs.set_attributes(directory_, changes)).status());
  }
  while (files_.size() < std::min(metadata_bytes / (kInodeSize + extra_size), kMaxInodeCount)) {
    std::string name = std::to_string(files_.size());
    CO_ASSIGN_OR_RETURN(const auto created, co_await fs.create(directory_, name, properties));
    files_.push_back({std::move(name), created.inode});
    reset_progress_time();
  }
  co_return Status();
}

// The extents of two files alternate in their regions, so the deletion of one splits the live ranges.
Task<Status> FullTree::write_fragmented_files(fs::FileSystem& fs, uint64_t metadata_bytes) {
  constexpr uint64_t kMappingSize = 9;
  CO_RETURN_IF_ERROR((co_await fs.set_attributes(directory_, {.is_buffered = true})).status());
  std::vector<fs::FileHandle> handles;
  for (uint64_t count = 1 + simulator_.get_random_below(2); count > 0; --count) {
    std::string name = fmt::format("fragmented-{}", count);
    CO_ASSIGN_OR_RETURN(const auto created, co_await fs.create(directory_, name, {.mode = S_IFREG}));
    CO_ASSIGN_OR_RETURN(handles.emplace_back(), co_await fs.open(created.inode, fs::OpenMode::kUnreadable));
    fragmented_files_.push_back({std::move(name), created.inode});
  }
  // The shorter records stay inline.
  const Buffer record = encode_cells({1}, simulator_.get_random_bool(0.3) ? 4 : 66);
  Status status;
  for (uint64_t index = 0; status.ok() && index < metadata_bytes / kMappingSize; ++index) {
    fragmented_file_size_ = index / handles.size() * 200;
    status = co_await fs.write(handles[index % handles.size()], fragmented_file_size_, record);
    reset_progress_time();
  }
  for (const fs::FileHandle& handle : handles) {
    status.Update(co_await fs.flush(handle));
    CO_RETURN_IF_ERROR(co_await fs.close(handle));
  }
  if (!status.ok()) co_return status;
  co_return (co_await fs.set_attributes(directory_, {.is_buffered = false})).status();
}

Task<Status> FullTree::fill(fs::FileSystem& fs) {
  const auto filler = co_await fs.create(directory_, "filler", {.mode = S_IFREG});
  if (!filler.ok()) co_return check_result(filler.status(), "the creation of the filler");
  CO_ASSIGN_OR_RETURN(const fs::FileHandle file, co_await fs.open(filler->inode, fs::OpenMode::kUnreadable));
  const Buffer data = Buffer::allocate_zeroed(256 * kKiB);
  Status status;
  while (status.ok()) {
    status = (co_await fs.append(file, data)).status();
    CO_RETURN_IF_ERROR(check_result(status, "an append"));
  }
  CO_RETURN_IF_ERROR(check_result(co_await fs.flush(file), "a flush"));
  CO_RETURN_IF_ERROR(co_await fs.close(file));
  const fs::NewInode link{.mode = S_IFLNK | 0777, .symlink_target = std::string(4000, 't')};
  for (uint64_t index = 0;; ++index) {
    status = (co_await fs.create(directory_, fmt::format("filler-{}", index), link)).status();
    CO_RETURN_IF_ERROR(check_result(status, "the creation of a symlink"));
    if (!status.ok()) co_return Status();
  }
}

Task<Status> FullTree::add_snapshot(fs::FileSystem& fs) {
  const Status status = co_await create_snapshot(fs, kRootInode, std::to_string(++snapshot_count_));
  // Delayed nodes can make each attempt time out.
  co_return check_result(has_delays_ && has_error(status, EBUSY) ? Status() : status,
                         "the creation of a snapshot");
}

Task<Status> FullTree::delete_snapshots(fs::FileSystem& fs) {
  while (!fs.get_snapshot_admin().list_snapshots().empty()) {
    for (const cluster::Snapshot& snapshot : fs.get_snapshot_admin().list_snapshots()) {
      if (!snapshot.is_preserved()) continue;
      CO_RETURN_IF_ERROR(
          check_result(co_await delete_snapshot(fs, snapshot.name), "the deletion of a snapshot", false));
    }
    co_await runtime_->sleep_for(100ms);
  }
  co_return Status();
}

Task<Status> FullTree::change(fs::FileSystem& fs) {
  std::vector<Change> changes;
  for (uint8_t index = 0; index < static_cast<uint8_t>(Change::kCount); ++index)
    changes.insert(changes.begin() + simulator_.get_random_below(index + 1), static_cast<Change>(index));
  for (const Change change : changes) CO_RETURN_IF_ERROR(co_await apply_change(fs, change));
  co_return Status();
}

Task<Status> FullTree::apply_change(fs::FileSystem& fs, Change change) {
  switch (change) {
    case Change::kScanProject: {
      Status status = co_await run_scan(fs, directory_, proto::QuotaCommand::CREATE_PROJECT);
      CO_RETURN_IF_ERROR(check_result(status, "the creation of a project"));
      if (status.ok()) status = co_await run_scan(fs, directory_, proto::QuotaCommand::REMOVE_PROJECT);
      has_incomplete_scan_ = !status.ok();
      co_return check_result(status, "the removal of a project");
    }
    case Change::kChargeInodes:
      if (name_ != "0") co_return Status();
      co_return check_result(co_await run_scan(fs, kRootInode, proto::QuotaCommand::CHARGE_INODES),
                             "the charge of the inodes");
    case Change::kCreateSnapshot:
      co_return snapshot_count_ > 0 ? co_await add_snapshot(fs) : Status();
    case Change::kDeleteSnapshot:
      co_return check_result(
          co_await delete_snapshot(fs, std::to_string(simulator_.get_random_below(2 * snapshot_count_ + 1))),
          "the deletion of a snapshot", false);
    case Change::kTruncateFragmentedFile:
    case Change::kPunchHole:
    case Change::kOverwriteExtents:
    case Change::kUnlinkFragmentedFile: {
      if (fragmented_files_.empty()) co_return Status();
      File& file = fragmented_files_[simulator_.get_random_below(fragmented_files_.size())];
      if (file.inode == 0) co_return Status();
      co_return co_await (change == Change::kUnlinkFragmentedFile
                              ? change_file(fs, Change::kUnlinkFiles, file)
                              : change_extents(fs, change, file.inode));
    }
    default:
      break;
  }
  // Removals would otherwise end the shortage, and the changes of names take the most time.
  const bool changes_all = change == Change::kChangeOwners || change == Change::kSetAcls;
  for (size_t count = changes_all ? files_.size() : files_.size() / 16; count > 0; --count) {
    File& file = files_[changes_all ? count - 1 : simulator_.get_random_below(files_.size())];
    if (file.inode != 0) CO_RETURN_IF_ERROR(co_await change_file(fs, change, file));
  }
  co_return Status();
}

Task<Status> FullTree::change_file(fs::FileSystem& fs, Change change, File& file) {
  const std::string new_name = fmt::format("{:x}", simulator_.get_random_number());
  Status status;
  switch (change) {
    case Change::kChangeOwners: {
      const auto id = static_cast<uint32_t>(20000 + simulator_.get_random_below(4));
      const fs::AttributeChanges changes{
          .user_id = id, .group_id = id, .access_time = 1, .modification_time = 1};
      co_return check_result((co_await fs.set_attributes(file.inode, changes)).status(), "chown");
    }
    case Change::kSetAcls: {
      const Result<fs::Attributes> attributes = co_await fs.get_attributes(file.inode);
      CO_RETURN_IF_ERROR(check_result(attributes.status(), "stat", false));
      if (S_ISLNK(attributes->mode))
        co_return check_result((co_await fs.read_symlink(file.inode)).status(), "readlink", false);
      if (simulator_.get_random_below(8) > 0) co_return Status();
      const fs::AttributeChanges changes{.access_acl = make_acl(simulator_.get_random_below(200))};
      co_return check_result((co_await fs.set_attributes(file.inode, changes)).status(),
                             "the change of an ACL");
    }
    case Change::kSetExtendedAttributes:
      co_return check_result(co_await fs.set_extended_attribute(file.inode, "trusted.name", new_name,
                                                                fs::ExtendedAttributeMode::kCreateOrReplace),
                             "setxattr");
    case Change::kRenameFiles:
      status = co_await fs.rename(directory_, file.name, directory_, new_name, fs::RenameMode::kNoReplace);
      if (status.ok()) file.name = new_name;
      co_return check_result(status, "rename");
    case Change::kLinkFiles:
      status = (co_await fs.link(file.inode, directory_, new_name)).status();
      co_return check_result(has_incomplete_scan_ && has_error(status, EXDEV) ? Status() : status, "link");
    default:
      status = co_await fs.unlink(directory_, file.name);
      if (status.ok()) file.inode = 0;
      co_return check_result(status, "unlink", snapshot_count_ > 0);
  }
}

Task<Status> FullTree::change_extents(fs::FileSystem& fs, Change change, InodeId inode) {
  const uint64_t offset = simulator_.get_random_below(fragmented_file_size_ / 4 + 1);
  if (change == Change::kTruncateFragmentedFile) {
    const Status status = (co_await fs.set_attributes(inode, {.size = offset})).status();
    co_return check_result(status, "truncate", snapshot_count_ > 0);
  }
  const Result<fs::FileHandle> file = co_await fs.open(inode);
  CO_RETURN_IF_ERROR(check_result(file.status(), "open", false));
  CO_RETURN_IF_ERROR(check_result((co_await fs.read(*file, offset, 4 * kKiB)).status(), "read", false));
  if (change == Change::kPunchHole) {
    const Range range{offset, offset + fragmented_file_size_ / 2 + 1};
    CO_RETURN_IF_ERROR(check_result(co_await fs.allocate(*file, range, true, true), "a hole punch"));
  } else {
    CO_RETURN_IF_ERROR(
        check_result(co_await fs.write(*file, offset, Buffer::allocate_zeroed(256 * kKiB)), "an overwrite"));
  }
  CO_RETURN_IF_ERROR(check_result(co_await fs.flush(*file), "a flush"));
  co_return co_await fs.close(*file);
}

Task<Status> FullTree::remove(fs::FileSystem& fs) {
  CO_ASSIGN_OR_RETURN(const auto marker, co_await fs.lookup(directory_, "marker"));
  CO_ASSIGN_OR_RETURN(const fs::FileHandle file, co_await fs.open(marker.inode));
  CO_ASSIGN_OR_RETURN(const BufferList data, co_await fs.read(file, 0, kMarkerSize));
  CO_RETURN_IF_ERROR(co_await fs.close(file));
  if (decode_cells(data, kMarkerSize) != Cells{kMarkerValue})
    co_return make_error(EIO, "the marker is wrong");
  CO_ASSIGN_OR_RETURN(auto entries, co_await fs.read_directory(directory_, fs::kParentCookie, 64));
  while (!entries.empty()) {
    for (const fs::DirectoryEntry& entry : entries)
      CO_RETURN_IF_ERROR(check_result(co_await fs.unlink(directory_, entry.name), "the final unlink", false));
    CO_ASSIGN_OR_RETURN(entries, co_await fs.read_directory(directory_, entries.back().cookie, 64));
  }
  co_return check_result(co_await fs.remove_directory(kRootInode, name_), "rmdir", false);
}

}  // namespace gyrefs
