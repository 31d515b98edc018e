#pragma once

#include "file_system_fixture.h"
#include "simulation/snapshot_commands.h"

namespace gyrefs::fs {

class SnapshotFixture : public FileSystemFixture {
 protected:
  static auto start_creation(TestNode& node, std::string name, InodeId directory = kRootInode) {
    // The reuse of a deleted snapshot's name is a new request.
    const size_t request_index =
        node.get_instance().get_context().membership.get_view().snapshots.deleted_request_ids.size();
    return node.start([=](FileSystem& fs) { return create_snapshot(fs, directory, name, request_index); });
  }
  Status wait_for_status(const std::shared_ptr<std::optional<Status>>& result) {
    wait_until([&] { return result->has_value(); });
    return result->value();
  }
  Status take_snapshot(std::string name, InodeId directory = kRootInode) {
    return wait_for_status(start_creation(administrator_, std::move(name), directory));
  }
  // Returns once its versions are purged.
  void remove_snapshot(const std::string& name) {
    ASSERT_OK(administrator_.run([=](FileSystem& fs) { return delete_snapshot(fs, name); }));
    wait_until(
        [&] { return std::ranges::all_of(get_view().snapshots.entries, &cluster::Snapshot::is_ready); });
  }
  static Result<InodeId> find_path(TestNode& node, const std::string& path) {
    return node.run([=](FileSystem& fs) { return resolve_path(fs, kRootInode, path); });
  }
  static Result<std::string> read_path(TestNode& node, const std::string& path) {
    ASSIGN_OR_RETURN(const InodeId inode, find_path(node, path));
    return node.try_to_read(inode);
  }
  static InodeId create_inode(TestNode& node, InodeId directory, const std::string& name, uint32_t type) {
    return node.run([=](FileSystem& fs) { return fs.create(directory, name, {.mode = type | 0755}); })
        .value()
        .inode;
  }
  // Unlike TestNode::write, leaves the file closed.
  static Status write_once(TestNode& node, InodeId inode, uint64_t offset, const std::string& data) {
    return node.run([=](FileSystem& fs) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(const FileHandle file, co_await fs.open(inode, OpenMode::kUnreadable));
      Status status = co_await fs.write(file, offset, Buffer::copy_from(data));
      status.Update(co_await fs.close(file));
      co_return status;
    });
  }
  static Status unlink_name(TestNode& node, const std::string& name) {
    return node.run([=](FileSystem& fs) { return fs.unlink(kRootInode, name); });
  }
  uint64_t get_count(const std::string& name) { return simulator_.get_counter_total(name); }

  TestNode& writer_ = nodes_[0];
  TestNode& reader_ = nodes_[1];
  TestNode& administrator_ = nodes_[2];
  const InodeId file_ = writer_.create_file("file");
  // Large enough for an extent.
  const std::string old_data_ = std::string(100'000, 'o');
  const std::string new_data_ = std::string(100'000, 'n');
};

}  // namespace gyrefs::fs
