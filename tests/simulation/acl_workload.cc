#include <linux/posix_acl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <deque>

#include "fs/acl.h"
#include "simulation/workload.h"

namespace gyrefs {
namespace {

class AclWorkload final : public Workload {
 public:
  Task<> set_up(Client& client) override { parent_ = co_await create_in_root(client, "acls", S_IFDIR); }

  // A change that has failed may take effect later, so its directory is not used again.
  Task<> run_operation(Client& client) override {
    Directory directory;
    if (!idle_directories_.empty()) {
      directory = idle_directories_.front();
      idle_directories_.pop_front();
    }
    const Status status = directory.inode == 0 || client.get_random_below(2) == 0
                              ? co_await change_permissions(client, directory)
                              : co_await create_as_guest(client, directory);
    if (status.ok()) idle_directories_.push_back(directory);
    if (!status.ok() && !has_error(status, ENOSPC) && get_error_number(status) != EIO)
      client.report_violation("ACL workload: " + status.ToString());
  }

 private:
  static constexpr uint32_t kGuestUserId = 1002;

  struct Directory {
    InodeId inode = 0;
    // Those of the entry of kGuestUserId, in the access ACL and in the default ACL.
    uint16_t guest_permissions = 0;
    uint16_t access_mask = 7;
  };

  static std::string make_acl(uint16_t guest_permissions, uint16_t mask) {
    return fs::encode_acl({{ACL_USER_OBJ, 7},
                           {ACL_USER, guest_permissions, kGuestUserId},
                           {ACL_GROUP_OBJ, 0},
                           {ACL_MASK, mask},
                           {ACL_OTHER, 0}});
  }

  Task<Status> change_permissions(Client& client, Directory& directory) {
    fs::AttributeChanges changes;
    const uint16_t permissions = client.get_random_below(3) == 0 ? 5 : 7;
    if (directory.inode != 0 && client.get_random_below(2) == 0) {
      directory.access_mask = permissions;
      changes.mode = S_IRWXU | permissions << 3;
    } else {
      directory.guest_permissions = permissions;
      changes.access_acl = make_acl(permissions, directory.access_mask);
      changes.default_acl = make_acl(permissions, 7);
    }
    if (directory.inode == 0) {
      CO_ASSIGN_OR_RETURN(const fs::Attributes created, co_await create_inode(client, parent_, S_IFDIR, {}));
      directory.inode = created.inode;
    }
    const auto result =
        co_await client.call([&](fs::FileSystem& fs) { return fs.set_attributes(directory.inode, changes); });
    if (result.ok() && result->access_acl != make_acl(directory.guest_permissions, directory.access_mask))
      client.report_violation(fmt::format("inode {} has a wrong access ACL", directory.inode));
    co_return result.status();
  }

  Task<Status> create_as_guest(Client& client, Directory directory) {
    const fs::Credentials guest{
        .user_id = kGuestUserId, .group_id = kGuestUserId, .privileges = fs::Privileges()};
    const Result<fs::Attributes> file = co_await create_inode(client, directory.inode, S_IFREG | 0766, guest);
    const bool is_permitted = (directory.guest_permissions & directory.access_mask & W_OK) != 0;
    if (!is_permitted && has_error(file, EACCES)) co_return Status();
    if (!file.ok()) co_return file.status();
    if (!is_permitted) client.report_violation("a creation has succeeded without write permission");
    if (file->mode != (S_IFREG | 0760) || file->access_acl != make_acl(directory.guest_permissions, 6))
      client.report_violation(fmt::format("inode {} has not inherited the default ACL", file->inode));
    co_return Status();
  }

  Task<Result<fs::Attributes>> create_inode(Client& client, InodeId directory, uint32_t mode,
                                            fs::Credentials caller) {
    const std::string name = std::to_string(++inode_count_);
    co_return co_await client.call(
        [&](fs::FileSystem& fs) { return fs.create(directory, name, {.mode = mode, .umask = 077}, caller); });
  }

  InodeId parent_ = 0;
  // No call on these is in progress, and every change of them has succeeded.
  std::deque<Directory> idle_directories_;
  uint64_t inode_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> make_acl_workload() { return std::make_unique<AclWorkload>(); }

}  // namespace gyrefs
