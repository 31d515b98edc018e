#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "base/config.h"
#include "cli/local_cluster/os_process.h"

namespace gyrefs::cli {

// In start order.
enum class Role : uint8_t { kBlockServer, kManager, kNode };

const char* get_role_name(Role role);
std::string make_process_name(Role role, size_t index);

// One daemon of a local cluster, running or not.
struct ClusterProcess {
  std::string name;
  Role role;
  std::vector<std::string> command_line;
  std::filesystem::path pid_file;
  std::filesystem::path log_file;
  // Only for a node.
  std::filesystem::path mount_point;

  ProcessIdentity get_identity() const { return ProcessIdentity::load(pid_file); }
};

// The files of a local cluster: cluster.toml, node_count, disk/NAME.img, log/NAME.log, run/NAME.ROLE.pid
// and mnt/INDEX.
class ClusterDirectory {
 public:
  using Lock = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

  explicit ClusterDirectory(const std::filesystem::path& path);

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_config_path() const { return path_ / "cluster.toml"; }
  // Fails unless the directory holds a cluster.
  Status check_existence() const;
  // Creates the directory, and waits until no other command is starting or stopping its processes.
  Result<Lock> acquire_lock(bool is_shared = false) const;
  // Under the shared lock, excludes other starts of `process` only: a node that waits for a dead manager must
  // not block the start of that manager.
  Result<Lock> acquire_process_lock(const ClusterProcess& process) const;

  std::optional<size_t> load_node_count() const;
  Status save_node_count(size_t node_count) const;
  Status save_config(std::string_view text) const;

  ClusterProcess describe_process(Role role, const std::string& name) const;
  // Returns the configured processes in start order.
  std::vector<ClusterProcess> list_configured_processes(const Config& config) const;
  // Returns the processes that have a pid file. It works also if the configuration is damaged.
  std::vector<ClusterProcess> list_started_processes() const;

 private:
  std::filesystem::path path_;
};

// Returns the path of the running `gyrefs`.
std::string get_executable_path();

}  // namespace gyrefs::cli
