#include "cli/mount_helper.h"

#include <absl/strings/str_split.h>
#include <mntent.h>
#include <spdlog/fmt/fmt.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <set>

#include "cli/command.h"
#include "cli/config_file.h"
#include "cli/local_cluster/cluster_directory.h"
#include "cli/local_cluster/os_process.h"
#include "cli/readiness.h"
#include "cli/value_parser.h"
#include "fuse/channel/mount_point.h"

namespace gyrefs::cli {
namespace {

constexpr int kUsageExitCode = 1;
constexpr int kMountFailureExitCode = 32;
constexpr Duration kExitPollInterval = 50ms;
// OOMScoreAdjust of gyrefs-mount@.service.
constexpr int kOomScoreAdjustment = -900;

struct HelperArguments {
  // The cluster's name, which mount(8) may have turned into a path, or the path of the configuration file.
  std::string source;
  std::string mount_point;
  std::vector<std::string> options;
  bool is_fake = false;
  bool is_sloppy = false;
};

struct HelperOptions {
  std::filesystem::path config_path = "/etc/gyrefs/gyrefs.toml";
  std::filesystem::path log_path = "/var/log/gyrefs/mount.log";
  Duration timeout = 60s;
  // Set by _netdev, the only option of the documented fstab line that systemd passes on.
  bool waits_in_background = false;
  std::vector<std::string> daemon_arguments;
};

// Returns whether `option` is meant for mount(8) or systemd, or describes what every mount does anyway.
bool is_ignored_option(const std::string& option) {
  static const std::set<std::string> ignored_options{"auto",   "defaults", "noauto",   "nodev",
                                                     "nofail", "nosuid",   "relatime", "rw"};
  return option.empty() || option.starts_with("x-") || ignored_options.contains(option);
}

// Returns whether `option` asks for what no mount does, so that -s must not ignore it.
bool is_refused_option(const std::string& option) {
  static const std::set<std::string> refused_options{"dev", "noexec", "remount", "ro", "suid"};
  return refused_options.contains(option);
}

Result<HelperOptions> parse_options(const HelperArguments& arguments) {
  HelperOptions options;
  for (const std::string& option : arguments.options) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(option, absl::MaxSplits('=', 1));
    const auto& [key, value] = parts;
    if (key == "config" && !value.empty()) {
      options.config_path = std::filesystem::absolute(value);
    } else if (key == "log" && !value.empty()) {
      options.log_path = std::filesystem::absolute(value);
    } else if (key == "timeout") {
      ASSIGN_OR_RETURN(options.timeout, parse_duration(value));
    } else if (option == "_netdev") {
      options.waits_in_background = true;
    } else if (option == "noatime") {
      options.daemon_arguments.emplace_back("--noatime");
    } else if (key == "name" || key == "listen") {
      options.daemon_arguments.insert(options.daemon_arguments.end(), {"--" + key, value});
    } else if (!is_ignored_option(option) && (!arguments.is_sloppy || is_refused_option(option))) {
      return make_error(EINVAL, fmt::format(R"(unsupported option "{}"; the options are config=, name=, )"
                                            "listen=, log=, timeout= and noatime",
                                            option));
    }
  }
  return options;
}

Status wait_for_mount(const ReadinessListener& listener, pid_t pid, const HelperOptions& options) {
  const auto start = std::chrono::steady_clock::now();
  while (std::ranges::count(listener.receive_notifications(kExitPollInterval), pid) == 0) {
    if (::waitpid(pid, nullptr, WNOHANG) == pid) return make_error(EIO, "the daemon has exited");
    if (!options.waits_in_background && std::chrono::steady_clock::now() - start > options.timeout) {
      ::kill(pid, SIGTERM);
      return make_error(ETIMEDOUT,
                        "the node has not joined the cluster after " + format_duration(options.timeout));
    }
  }
  if (options.waits_in_background && std::chrono::steady_clock::now() - start >= options.timeout) {
    fmt::print(stderr, "{}: the node has not joined the cluster after {}; calls fail with EIO until it has\n",
               kMountHelperName, format_duration(options.timeout));
  }
  return {};
}

// mount(8) replaces a source that exists in its working directory with the canonical path. So at boot, the
// name "forecast" arrives as "/forecast". That is a directory, or a mount that cannot be examined.
bool is_config_path(const std::string& source) {
  if (source.find('/') == std::string::npos) return false;
  std::error_code error;
  const std::filesystem::file_type type = std::filesystem::status(source, error).type();
  return type != std::filesystem::file_type::directory && error != std::errc::not_connected &&
         error != std::errc::io_error;
}

bool is_cluster_name(const std::filesystem::path& source, const std::string& cluster_name) {
  std::error_code ignored_error;
  // The name of a symbolic link arrives as the link's target.
  return source.filename() == cluster_name ||
         (source.is_absolute() && source == std::filesystem::canonical(cluster_name, ignored_error));
}

// Returns false for a mount whose daemon has died.
bool is_cluster_mounted(const std::string& cluster_name, const std::string& mount_point) {
  bool is_listed = false;
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> table(setmntent("/proc/self/mounts", "re"),
                                                              endmntent);
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    if (entry->mnt_dir != mount_point) continue;
    is_listed = entry->mnt_fsname == cluster_name && entry->mnt_type == std::string_view("fuse.gyrefs");
  }
  return is_listed && has_error(fuse::check_mount_point(mount_point, *spdlog::default_logger()), EBUSY);
}

Status mount_cluster(const HelperArguments& arguments, HelperOptions options) {
  const bool is_source_path = is_config_path(arguments.source);
  if (is_source_path) options.config_path = std::filesystem::absolute(arguments.source);
  ASSIGN_OR_RETURN(const Config config, load_config(options.config_path));
  if (!is_source_path && !is_cluster_name(arguments.source, config.cluster_name)) {
    return make_error(ENOENT,
                      fmt::format(R"({} describes cluster "{}", not "{}"; pass -o config=FILE)",
                                  options.config_path.string(), config.cluster_name, arguments.source));
  }
  if (arguments.is_fake) return {};
  // `mount --all` repeats a line whose canonical source differs from the source in the mount table.
  if (!is_source_path && arguments.source != config.cluster_name &&
      is_cluster_mounted(config.cluster_name, arguments.mount_point))
    return {};

  std::error_code ignored_error;
  std::filesystem::create_directories(options.log_path.parent_path(), ignored_error);
  if (!std::ofstream(options.log_path, std::ios::app)) {
    return make_error(
        EIO, fmt::format("cannot write the log {}: {}", options.log_path.string(), std::strerror(errno)));
  }
  std::ifstream log(options.log_path, std::ios::ate);
  std::vector<std::string> command{get_executable_path(), "mount", options.config_path,
                                   std::filesystem::absolute(arguments.mount_point), "--detach-when-ready"};
  if (options.waits_in_background) {
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(options.timeout);
    command.push_back(fmt::format("--startup-timeout={}ms", timeout.count()));
  }
  command.insert(command.end(), options.daemon_arguments.begin(), options.daemon_arguments.end());
  // The daemon and its children inherit the value. The write fails without CAP_SYS_RESOURCE.
  std::ofstream("/proc/self/oom_score_adj") << kOomScoreAdjustment;
  const ReadinessListener listener;
  ASSIGN_OR_RETURN(const pid_t pid, spawn_daemon(command, listener.get_environment_entry(), options.log_path,
                                                 DaemonSession::kInherited));
  Status status = wait_for_mount(listener, pid, options);
  if (!status.ok() && std::filesystem::is_regular_file(options.log_path)) {
    for (std::string line; std::getline(log, line);) fmt::print(stderr, "{}\n", line);
  }
  return status;
}

}  // namespace

int run_mount_helper(int argument_count, char** arguments) {
  CLI::App app("Mounts GyreFS for mount(8) and fstab", kMountHelperName);
  HelperArguments parsed;
  app.add_option("SOURCE", parsed.source, "The cluster's name, or the path of its configuration file")
      ->required();
  app.add_option("MOUNT_POINT", parsed.mount_point, "An existing directory")->required();
  app.add_option("-o", parsed.options,
                 "config=FILE, name=NAME, listen=HOST[:PORT], log=FILE, timeout=DURATION, _netdev")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_flag("-f", parsed.is_fake, "Check the options and the configuration, and do not mount");
  app.add_flag("-s", parsed.is_sloppy, "Ignore unknown options");
  app.add_flag("-n,-v")->description("Ignored");
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == EXIT_SUCCESS ? EXIT_SUCCESS : kUsageExitCode;
  }
  const Result<HelperOptions> options = parse_options(parsed);
  const Status status = options.ok() ? mount_cluster(parsed, *options) : options.status();
  if (status.ok()) return EXIT_SUCCESS;
  fmt::print(stderr, "{}: {}\n", kMountHelperName, std::string(status.message()));
  return options.ok() ? kMountFailureExitCode : kUsageExitCode;
}

}  // namespace gyrefs::cli
