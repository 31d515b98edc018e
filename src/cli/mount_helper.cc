#include "cli/mount_helper.h"

#include <absl/strings/str_split.h>
#include <spdlog/fmt/fmt.h>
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

namespace gyrefs {
namespace {

namespace fs = std::filesystem;

constexpr int kUsageExitCode = 1;
constexpr int kMountFailureExitCode = 32;
constexpr Duration kExitPollInterval = 50ms;

struct HelperArguments {
  // The cluster's name, or the path of its configuration file.
  std::string source;
  std::string mount_point;
  std::vector<std::string> options;
  bool is_fake = false;
  bool is_sloppy = false;
};

struct HelperOptions {
  fs::path config_path = "/etc/gyrefs/gyrefs.toml";
  fs::path log_path = "/var/log/gyrefs/mount.log";
  Duration timeout = 60s;
  std::vector<std::string> daemon_arguments;
};

// Returns whether `option` is meant for mount(8) or systemd, or describes what every mount does anyway.
bool is_ignored_option(const std::string& option) {
  static const std::set<std::string> ignored_options{"_netdev", "auto",   "defaults", "noatime",  "noauto",
                                                     "nodev",   "nofail", "nosuid",   "relatime", "rw"};
  return option.empty() || option.starts_with("x-") || ignored_options.contains(option);
}

Result<HelperOptions> parse_options(const HelperArguments& arguments) {
  HelperOptions options;
  for (const std::string& option : arguments.options) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(option, absl::MaxSplits('=', 1));
    const auto& [key, value] = parts;
    if (key == "config" && !value.empty()) {
      options.config_path = fs::absolute(value);
    } else if (key == "log" && !value.empty()) {
      options.log_path = fs::absolute(value);
    } else if (key == "timeout") {
      ASSIGN_OR_RETURN(options.timeout, parse_duration(value));
    } else if (key == "name" || key == "listen") {
      options.daemon_arguments.insert(options.daemon_arguments.end(), {"--" + key, value});
    } else if (!is_ignored_option(option) && (!arguments.is_sloppy || option == "ro" || option == "noexec")) {
      return make_error(EINVAL, fmt::format(R"(unsupported option "{}"; the options are config=, name=, )"
                                            "listen=, log= and timeout=",
                                            option));
    }
  }
  return options;
}

Status wait_for_mount(const ReadinessListener& listener, pid_t pid, Duration timeout) {
  const auto start = std::chrono::steady_clock::now();
  while (std::ranges::count(listener.receive_notifications(kExitPollInterval), pid) == 0) {
    if (::waitpid(pid, nullptr, WNOHANG) == pid) return make_error(EIO, "the daemon has exited");
    if (std::chrono::steady_clock::now() - start > timeout) {
      ::kill(pid, SIGTERM);
      return make_error(ETIMEDOUT, "the node has not joined the cluster after " + format_duration(timeout));
    }
  }
  return {};
}

Status mount_cluster(const HelperArguments& arguments, HelperOptions options) {
  const bool is_source_path = arguments.source.find('/') != std::string::npos;
  if (is_source_path) options.config_path = fs::absolute(arguments.source);
  ASSIGN_OR_RETURN(const Config config, load_config(options.config_path));
  if (!is_source_path && arguments.source != config.cluster_name) {
    return make_error(ENOENT,
                      fmt::format(R"({} describes cluster "{}", not "{}"; pass -o config=FILE)",
                                  options.config_path.string(), config.cluster_name, arguments.source));
  }
  if (arguments.is_fake) return {};

  std::error_code ignored_error;
  fs::create_directories(options.log_path.parent_path(), ignored_error);
  if (!std::ofstream(options.log_path, std::ios::app)) {
    return make_error(
        EIO, fmt::format("cannot write the log {}: {}", options.log_path.string(), std::strerror(errno)));
  }
  std::ifstream log(options.log_path, std::ios::ate);
  std::vector<std::string> command{get_executable_path(), "mount", options.config_path,
                                   fs::absolute(arguments.mount_point)};
  command.insert(command.end(), options.daemon_arguments.begin(), options.daemon_arguments.end());
  const ReadinessListener listener;
  ASSIGN_OR_RETURN(const pid_t pid,
                   spawn_daemon(command, listener.get_environment_entry(), options.log_path));
  Status status = wait_for_mount(listener, pid, options.timeout);
  if (!status.ok() && fs::is_regular_file(options.log_path)) {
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
                 "config=FILE, name=NAME, listen=HOST[:PORT], log=FILE, timeout=DURATION")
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

}  // namespace gyrefs
