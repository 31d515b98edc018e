#include "cli/disk_formatter.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/fmt/fmt.h>

#include <filesystem>

#include "base/checksum.h"
#include "block/server/block_server.h"
#include "cli/process_context.h"
#include "cli/value_parser.h"
#include "cluster/cluster_admin.h"
#include "cluster/settings_check.h"
#include "runtime/linux/linux_disk.h"

namespace gyrefs::cli {
namespace {

// Discards writes, so that format_disk only runs its checks.
class DryRunDisk final : public Disk {
 public:
  explicit DryRunDisk(Disk& disk) : disk_(disk) {}

  uint64_t get_size() const override { return disk_.get_size(); }
  Task<Result<Buffer>> read(uint64_t offset, size_t size) override { return disk_.read(offset, size); }
  Task<Status> write(uint64_t, Buffer) override { co_return Status(); }
  Task<Status> sync() override { co_return Status(); }

 private:
  Disk& disk_;
};

// A function of the name alone, so that the disks can be formatted on separate machines.
uint64_t derive_cluster_id(const std::string& cluster_name) {
  const std::string reversed_name(cluster_name.rbegin(), cluster_name.rend());
  return uint64_t{compute_crc32c(cluster_name.data(), cluster_name.size())} << 32 |
         compute_crc32c(reversed_name.data(), reversed_name.size());
}

// Fails with EINVAL if `disk_path` names the same file as one of `other_paths`. The file need not exist.
Status check_path_is_unique(const std::string& disk_path,
                            const std::vector<std::filesystem::path>& other_paths) {
  for (const std::filesystem::path& other_path : other_paths) {
    std::error_code ignored_error;
    if (std::filesystem::equivalent(disk_path, other_path, ignored_error) ||
        std::filesystem::weakly_canonical(disk_path) == std::filesystem::weakly_canonical(other_path)) {
      return make_error(
          EINVAL,
          fmt::format(
              "{} is the disk of several block servers; run `gyrefs format CONFIG NAME` on the host of each",
              disk_path));
    }
  }
  return {};
}

class DiskFormatter {
 public:
  DiskFormatter(const Config& config, bool overwrite)
      : config_(config), overwrite_(overwrite), context_(config, "format") {}

  // Keeps an existing disk open, and therefore locked, unless its file must be created or extended.
  Status check_disk(DiskId disk_id) {
    const BlockServerConfig& server = config_.block_servers[disk_id];
    const std::filesystem::path path = server.disk_path;
    RETURN_IF_ERROR(check_path_is_unique(server.disk_path, checked_paths_));
    checked_paths_.push_back(path);
    if (!std::filesystem::exists(std::filesystem::symlink_status(path))) {
      const bool is_device_path =
          server.disk_path.starts_with("/dev/") && !server.disk_path.starts_with("/dev/shm/");
      return is_device_path
                 ? make_error(ENODEV, fmt::format("the device {} does not exist", server.disk_path))
                 : Status();
    }
    if (std::filesystem::is_regular_file(path) && std::filesystem::is_empty(path)) return {};
    ASSIGN_OR_RETURN(auto disk, open_disk(context_.get_runtime(), path, config_.use_direct_io));
    if (disk->get_size() < server.disk_size) {
      if (std::filesystem::is_regular_file(path) && overwrite_) return {};
      return make_error(EEXIST,
                        fmt::format("{} exists and is smaller than disk_size, {}{}", server.disk_path,
                                    format_size(server.disk_size),
                                    std::filesystem::is_regular_file(path) ? "; --force overwrites it" : ""));
    }
    DryRunDisk dry_run_disk(*disk);
    RETURN_IF_ERROR(run_format(dry_run_disk, disk_id));
    disks_[disk_id] = std::move(disk);
    return {};
  }

  // A formatted disk claims to have complete metadata, so its block server would vote without catching up.
  Status check_cluster_is_new(DiskId disk_id) {
    const BlockServerConfig& server = config_.block_servers[disk_id];
    if (std::exchange(has_asked_managers_, true)) return {};
    // A cluster with another name or key is not the one that this disk will join.
    Status refusal = context_.get_runtime()
                         .run(cluster::SettingsCheck(context_.get_environment()).poll_servers())
                         .status();
    if (has_error(refusal, EINVAL)) return refusal;
    if (!server.is_initial()) return {};
    rpc::RpcClient rpc(context_.get_environment(), kNoIncarnation);
    if (!context_.get_runtime().run(cluster::is_cluster_running(context_.get_environment(), rpc))) return {};
    return make_error(EBUSY,
                      fmt::format("cluster {0} is already running, so {1} must not be formatted; start {1} "
                                  "on a zeroed disk, which it fills from the other block servers "
                                  "(see `gyrefs disk replace`)",
                                  config_.cluster_name, server.name));
  }

  Status allocate_file(DiskId disk_id) {
    if (disks_.contains(disk_id)) return {};
    const BlockServerConfig& server = config_.block_servers[disk_id];
    const std::filesystem::path path = std::filesystem::weakly_canonical(server.disk_path);
    // A symbolic link to a directory that this command has created did not resolve in check_disk.
    RETURN_IF_ERROR(check_path_is_unique(server.disk_path, created_paths_));
    RETURN_IF_ERROR(create_directories_durably(path.parent_path()));
    if (std::filesystem::is_regular_file(path) && !std::filesystem::is_empty(path)) {
      original_sizes_.try_emplace(path, std::filesystem::file_size(path));
      RETURN_IF_ERROR(extend_disk_file(path, server.disk_size));
    } else {
      if (std::filesystem::is_regular_file(path)) std::filesystem::remove(path);
      RETURN_IF_ERROR(create_disk_file(path, server.disk_size));
      created_paths_.push_back(path);
    }
    ASSIGN_OR_RETURN(disks_[disk_id], open_disk(context_.get_runtime(), path, config_.use_direct_io));
    return {};
  }

  Status write_format(DiskId disk_id) { return run_format(*disks_.at(disk_id), disk_id); }

  void undo_file_changes() const {
    std::error_code ignored_error;
    for (const auto& [path, size] : original_sizes_) std::filesystem::resize_file(path, size, ignored_error);
    for (const std::filesystem::path& path : created_paths_) std::filesystem::remove(path, ignored_error);
  }

 private:
  Status run_format(Disk& disk, DiskId disk_id) {
    Status status = context_.get_runtime().run(block::format_disk(
        context_.get_environment(), disk, disk_id, derive_cluster_id(config_.cluster_name), overwrite_));
    if (status.ok()) return status;
    const int error_number = get_error_number(status);
    return make_error(error_number, fmt::format("{}: {}{}", config_.block_servers[disk_id].disk_path,
                                                std::string(status.message()),
                                                error_number == EEXIST ? "; --force overwrites it" : ""));
  }

  const Config& config_;
  bool overwrite_;
  bool has_asked_managers_ = false;
  ProcessContext context_;
  std::map<DiskId, std::unique_ptr<Disk>> disks_;
  std::vector<std::filesystem::path> checked_paths_;
  std::vector<std::filesystem::path> created_paths_;
  // Of the files that allocate_file has extended.
  std::map<std::filesystem::path, uint64_t> original_sizes_;
};

}  // namespace

Status format_disks(const Config& config, std::optional<DiskId> only_disk_id, bool overwrite) {
  DiskFormatter formatter(config, overwrite);
  absl::Cleanup undo_file_changes = [&] { formatter.undo_file_changes(); };
  for (const auto step : {&DiskFormatter::check_disk, &DiskFormatter::check_cluster_is_new,
                          &DiskFormatter::allocate_file, &DiskFormatter::write_format}) {
    for (DiskId disk_id = 0; disk_id < config.block_servers.size(); ++disk_id) {
      if (only_disk_id.value_or(disk_id) == disk_id) RETURN_IF_ERROR((formatter.*step)(disk_id));
    }
  }
  std::move(undo_file_changes).Cancel();
  return {};
}

}  // namespace gyrefs::cli
