#include <sys/stat.h>

#include "base/range_set.h"
#include "simulation/quota_commands.h"
#include "simulation/workload.h"

namespace gyrefs {
namespace {

constexpr uint32_t kUserId = 1000;
constexpr int64_t kByteLimit = 200'000;
constexpr int64_t kInodeLimit = 8;

// The user has the limit of the inodes, and the project that of the bytes. The acknowledged changes of the
// files whose removal has not begun are a lower bound of the usage.
class QuotaWorkload final : public Workload {
 public:
  Task<> set_up(Client& client) override {
    directory_ = co_await create_in_root(client, "quota", S_IFDIR | 0777);
    const Status status = co_await client.call([&](fs::FileSystem& fs) -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await run_scan(fs, directory_, proto::QuotaCommand::CREATE_PROJECT));
      CO_RETURN_IF_ERROR(
          co_await set_hard_limits(fs, {fs::AccountKind::kProject, directory_}, {kByteLimit, 0}));
      co_return co_await set_hard_limits(fs, {fs::AccountKind::kUser, kUserId}, {0, kInodeLimit});
    });
    if (!status.ok()) client.report_violation("cannot set the quotas: " + status.ToString());
  }

  Task<> run_operation(Client& client) override {
    const bool creates_file = files_.empty() || client.get_random_below(4) == 0;
    const Status status = co_await (creates_file ? create_file(client) : write_file(client));
    if (has_error(status, EDQUOT) && client.get_random_below(3) == 0) co_await remove_file(client);
    const std::set<int> expected_errors{0, EDQUOT, EIO, ENOSPC, ESTALE};
    if (!expected_errors.contains(get_error_number(status)))
      client.report_violation("quota: " + status.ToString());
    int64_t byte_count = 0;
    for (const auto& [name, file] : files_)
      byte_count += static_cast<int64_t>(file.allocated.get_total_length() + file.appended_bytes);
    if (byte_count > kByteLimit || std::ssize(files_) > kInodeLimit)
      client.report_violation(
          fmt::format("{} files with {} bytes exceed the quota", files_.size(), byte_count));
  }

  Task<> read_final_state(Client& client) override {
    const auto report = co_await client.call([&](fs::FileSystem& fs) {
      return fs.get_quota_admin().report_accounts(directory_, {{fs::AccountKind::kUser, kUserId}});
    });
    if (!report.ok()) co_return;
    const fs::Usage user = report->entries.at(0).usage;
    if (user.byte_count > kByteLimit || user.inode_count > kInodeLimit)
      client.report_violation(
          fmt::format("the usage is {} bytes and {} inodes", user.byte_count, user.inode_count));
  }

 private:
  // A file is either appended to, or written at offsets.
  struct File {
    InodeId inode = 0;
    bool is_log = false;
    uint64_t appended_bytes = 0;
    RangeSet allocated;
  };

  std::string pick_name(const Client& client) const {
    return std::next(files_.begin(), static_cast<int64_t>(client.get_random_below(files_.size())))->first;
  }

  Task<Status> create_file(Client& client) {
    const std::string name = std::to_string(++file_count_);
    const auto created = co_await client.call([&](fs::FileSystem& fs) {
      return fs.create(directory_, name, {.mode = S_IFREG | 0666}, {.user_id = kUserId, .group_id = kUserId});
    });
    if (created.ok()) files_[name] = {.inode = created->inode, .is_log = client.get_random_below(3) == 0};
    co_return created.status();
  }

  Task<Status> write_file(Client& client) {
    const std::string name = pick_name(client);
    const bool is_log = files_.at(name).is_log;
    fs::FileHandle file;
    if (!co_await client.ensure_open(files_.at(name).inode, file, fs::OpenMode::kUnreadable))
      co_return Status();
    Status status;
    for (uint64_t count = 1 + client.get_random_below(4); count > 0 && status.ok(); --count) {
      const uint64_t offset = client.get_random_below(kByteLimit);
      const std::string data(1 + client.get_random_below(uint64_t{1000} << client.get_random_below(6)), 'q');
      if (file.incarnation != client.current_incarnation) break;
      status = co_await client.call([&](fs::FileSystem& fs) {
        if (!is_log) return fs.write(file, offset, Buffer::copy_from(data));
        return get_task_status(fs.append(file, Buffer::copy_from(data)));
      });
      if (!status.ok() || !files_.contains(name)) continue;
      if (is_log) files_.at(name).appended_bytes += data.size();
      if (!is_log) files_.at(name).allocated.insert({offset, offset + data.size()});
    }
    co_await client.close(file);
    co_return status;
  }

  Task<> remove_file(Client& client) {
    if (files_.empty()) co_return;
    const std::string name = pick_name(client);
    files_.erase(name);
    (co_await client.call([&](fs::FileSystem& fs) { return fs.unlink(directory_, name); })).IgnoreError();
  }

  static Task<Status> get_task_status(Task<Result<uint64_t>> task) { co_return (co_await task).status(); }

  InodeId directory_ = 0;
  uint32_t file_count_ = 0;
  std::map<std::string, File> files_;
};

}  // namespace

std::unique_ptr<Workload> make_quota_workload() { return std::make_unique<QuotaWorkload>(); }

}  // namespace gyrefs
