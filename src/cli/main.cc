#include <sys/resource.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <regex>

#include "base/version.h"
#include "cli/cluster_task.h"
#include "cli/command.h"
#include "cli/mount_helper.h"
#include "fuse/supervisor/supervisor_process.h"

namespace {

// A block server holds connections to every node, which exceeds the usual soft limit of 1,024.
void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

// CLI11 would read an integer with a leading zero, such as the id of a snapshot, as an octal one.
void use_decimal_integers(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (!option->get_type_name().starts_with("INT") && !option->get_type_name().starts_with("UINT")) continue;
    option->transform(
        [](const std::string& text) { return std::regex_replace(text, std::regex("^0+(?=[0-9])"), ""); });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) use_decimal_integers(*subcommand);
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("GyreFS, a cluster file system for shared checkpoint files", "gyrefs");
  app.set_version_flag("--version", "gyrefs " + gyrefs::get_program_version());
  app.require_subcommand(1);
  gyrefs::cli::add_format_command(app);
  gyrefs::cli::add_block_server_command(app);
  gyrefs::cli::add_manager_command(app);
  gyrefs::cli::add_mount_command(app);
  gyrefs::cli::add_fsck_command(app);
  gyrefs::cli::add_disk_command(app);
  gyrefs::cli::add_cluster_command(app);
  gyrefs::cli::add_stats_command(app);
  gyrefs::cli::add_status_command(app);
  gyrefs::cli::add_waiters_command(app);
  gyrefs::cli::add_top_command(app);
  gyrefs::cli::add_inspect_command(app);
  gyrefs::cli::add_node_command(app);
  gyrefs::cli::add_scrub_command(app);
  gyrefs::cli::add_usage_command(app);
  gyrefs::cli::add_policy_command(app);
  gyrefs::cli::add_quota_command(app);
  gyrefs::cli::add_project_command(app);
  gyrefs::cli::add_snapshot_command(app);
  gyrefs::cli::add_bench_command(app);
  use_decimal_integers(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    constexpr int kUsageExitCode = 2;
    return app.exit(error) == EXIT_SUCCESS ? EXIT_SUCCESS : kUsageExitCode;
  }
  return EXIT_SUCCESS;
}

}  // namespace

int main(int argument_count, char** arguments) {
  raise_descriptor_limit();
  // With an inherited SIG_IGN, waitpid would not report the exit of a child.
  std::ignore = std::signal(SIGCHLD, SIG_DFL);
  try {
    if (argument_count > 0 &&
        std::filesystem::path(arguments[0]).filename() == gyrefs::cli::kMountHelperName) {
      return gyrefs::cli::run_mount_helper(argument_count, arguments);
    }
    if (argument_count > 0 && std::string_view(arguments[0]) == gyrefs::fuse::kSupervisorProgramName) {
      return gyrefs::fuse::run_supervisor(argument_count, arguments, gyrefs::cli::run_cluster_task);
    }
    return run_command_line(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "gyrefs: %s\n", error.what());
    return EXIT_FAILURE;
  }
}
