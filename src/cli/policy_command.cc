#include <absl/strings/str_split.h>
#include <sys/xattr.h>

#include <cstring>

#include "base/console_output.h"
#include "cli/command.h"
#include "cli/report_format.h"
#include "fuse/channel/query.h"

namespace gyrefs::cli {
namespace {

constexpr std::string_view kWriteModeKey = "write_mode";

struct PolicyOptions {
  std::string path;
  std::string setting;
  bool prints_json = false;
};

Status print_policy(const PolicyOptions& options) {
  ASSIGN_OR_RETURN(const std::string mode, query_mount(options.path, kWriteModeAttribute));
  if (options.prints_json) {
    print_json({{kWriteModeKey, mode}});
  } else {
    print_output("{}={}\n", kWriteModeKey, mode);
  }
  return {};
}

Status set_policy(const PolicyOptions& options) {
  const std::pair<std::string, std::string> setting =
      absl::StrSplit(options.setting, absl::MaxSplits('=', 1));
  const auto& [key, mode] = setting;
  if (key != kWriteModeKey || std::ranges::count(kWriteModeNames, mode) == 0) {
    return make_error(EINVAL, fmt::format(R"("{0}" is neither {1}={2} nor {1}={3})", options.setting,
                                          kWriteModeKey, kWriteModeNames[0], kWriteModeNames[1]));
  }
  // This reports a path that is absent, or on another file system.
  RETURN_IF_ERROR(query_mount(options.path, kWriteModeAttribute));
  if (setxattr(options.path.c_str(), std::string(kWriteModeAttribute).c_str(), mode.data(), mode.size(), 0) ==
      0) {
    if (mode == kWriteModeNames[1]) {
      print_diagnostic(
          "note: only mounts with a write_buffer_size above the default of 0 buffer writes; there, fsync and "
          "close make them durable, but sync and syncfs do not\n");
    }
    return options.prints_json ? print_policy(options) : Status();
  }
  switch (const int error = errno) {
    case ENOTDIR:
      return make_error(error, options.path + " is not a directory; a file keeps the policy of its creation");
    case EPERM:
      return make_error(error, "only root and the owner of " + options.path + " can change its policy");
    default:
      return make_error(error, "cannot set the policy of " + options.path + ": " + std::strerror(error));
  }
}

}  // namespace

void add_policy_command(CLI::App& parent) {
  CLI::App& policy = *parent.add_subcommand("policy", "Select how the new files of a directory are written");
  policy.require_subcommand(1);
  const auto options = std::make_shared<PolicyOptions>();

  CLI::App& set = *policy.add_subcommand("set", "Change the policy that new files and directories inherit");
  set.add_option("DIRECTORY", options->path, "A directory in a mount")->required();
  set.add_option("SETTING", options->setting, "write_mode=durable or write_mode=buffered")->required();
  set.add_flag("--json", options->prints_json, "Print the new policy as JSON");
  set_action(set, [options] { return set_policy(*options); });

  CLI::App& get = *policy.add_subcommand("get", "Show the policy of a file or directory");
  get.add_option("PATH", options->path, "A file or directory in a mount")->required();
  get.add_flag("--json", options->prints_json, "Print JSON");
  set_action(get, [options] { return print_policy(*options); });
}

}  // namespace gyrefs::cli
