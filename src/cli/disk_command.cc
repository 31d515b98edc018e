#include <spdlog/fmt/fmt.h>

#include "base/console_output.h"
#include "base/range.h"
#include "cli/admin_client.h"
#include "cli/command.h"
#include "cli/config_file.h"
#include "cli/failure_groups.h"
#include "cluster/disk_confirmation.h"
#include "manager/disk_operations.h"

namespace gyrefs::cli {
namespace {

struct DiskOptions {
  std::string config_path;
  std::string name;
  bool skips_wait = false;
};

using ServerOperation = Task<Status> (manager::DiskOperations::*)(DiskEntry, bool);

std::string describe_progress(const std::string& name, const manager::DiskProgress& progress) {
  switch (progress.step) {
    case manager::DiskProgress::Step::kChangingAddress:
      return fmt::format("Waiting for the lease of the previous {} to end", name);
    case manager::DiskProgress::Step::kWaitingForServer:
      return fmt::format("Waiting for {}; start its block server now", name);
    case manager::DiskProgress::Step::kWaitingForAdmission:
      return fmt::format("Waiting for the admission of {}; if that lasts, gyrefs status names the cause",
                         name);
    case manager::DiskProgress::Step::kCatchingUp:
      return fmt::format("Copying metadata to {}", name);
    default:
      const uint64_t done_bytes = progress.total_bytes - progress.remaining_bytes;
      return fmt::format("{} {}: {} of {} MiB ({}%)",
                         progress.step == manager::DiskProgress::Step::kDraining ? "Draining" : "Rebuilding",
                         name, divide_rounding_up(done_bytes, kMiB),
                         divide_rounding_up(progress.total_bytes, kMiB),
                         progress.total_bytes == 0 ? 100 : 100 * done_bytes / progress.total_bytes);
  }
}

// Prints a line at each new step, and at most every few seconds within one.
struct ProgressPrinter {
  static constexpr Duration kPrintInterval = 2s;

  void operator()(const manager::DiskProgress& progress) {
    const bool is_same_step = printed && printed->step == progress.step;
    if (printed == progress || (is_same_step && runtime.get_time() < print_time + kPrintInterval)) return;
    printed = progress;
    print_time = runtime.get_time();
    print_output("{}\n", describe_progress(name, progress));
    // The operation continues, and report_status reports the error.
    flush_output().IgnoreError();
  }

  Runtime& runtime;
  std::string name;
  std::optional<manager::DiskProgress> printed{};
  TimePoint print_time{};
};

Task<Status> run_server_operation(AdminClient client, DiskOptions options, ServerOperation operation) {
  CO_ASSIGN_OR_RETURN(const size_t index, find_block_server(client.config, options.name));
  const DiskEntry server = make_disk_entry(client.config.block_servers[index]);
  if (operation == &manager::DiskOperations::add_disk)
    CO_RETURN_IF_ERROR(co_await check_added_group(client, server));
  manager::DiskOperations operations(client.get_environment(), ProgressPrinter{client.runtime, options.name});
  CO_RETURN_IF_ERROR(co_await (operations.*operation)(server, !options.skips_wait));
  print_output("{} {} at {}\n", server.name, options.skips_wait ? "may now start" : "is in service",
               server.address.to_string());
  co_return Status();
}

Task<Status> run_removal(AdminClient client, std::string name) {
  manager::DiskOperations operations(client.get_environment(), ProgressPrinter{client.runtime, name});
  CO_RETURN_IF_ERROR(co_await operations.remove_disk(name));
  // Every configuration file lists the initial block servers.
  const Result<DiskId> index = find_block_server(client.config, name);
  const bool is_initial = index.ok() && client.config.block_servers[*index].is_initial();
  print_output(
      "{} is removed, and its block server exits. {}\n", name,
      is_initial
          ? "Keep its [[block_server]] entry in every configuration file, and add `removed = true` to it"
          : "Its [[block_server]] entry can be deleted from the configuration files");
  co_return Status();
}

Task<Status> run_confirmation(AdminClient client) {
  CO_ASSIGN_OR_RETURN(const auto names, co_await cluster::confirm_waiting_disks(client.get_environment()));
  if (names.empty()) print_output("No disk is unconfirmed\n");
  for (const std::string& name : names) print_output("{} is confirmed\n", name);
  co_return Status();
}

}  // namespace

void add_disk_command(CLI::App& parent) {
  CLI::App& group = *parent.add_subcommand("disk", "Add, replace, remove or confirm disks");
  group.require_subcommand(1);
  const auto options = std::make_shared<DiskOptions>();
  const auto add_command = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& command = *group.add_subcommand(name, description);
    add_config_argument(command, options->config_path);
    command.add_option("NAME", options->name, "The name of the block server")->required();
    return command;
  };
  const auto add_server_command = [&](const char* name, const char* description, ServerOperation operation) {
    CLI::App& command = add_command(name, description);
    command.add_flag("--no-wait", options->skips_wait, "Return as soon as the block server may start");
    set_action(command, [options, operation] {
      return run_admin_command(options->config_path, [&](AdminClient client) {
        return run_server_operation(client, *options, operation);
      });
    });
  };
  add_server_command(
      "add", "Add a [[block_server]] of CONFIG that has added or data_only = true, or end its draining",
      &manager::DiskOperations::add_disk);
  add_server_command("replace",
                     "Give a block server the address in CONFIG, and wait until its disk is rebuilt",
                     &manager::DiskOperations::replace_disk);
  set_action(
      add_command("remove", "Move the contents of a block server to other disks, and remove it"), [options] {
        return run_admin_command(options->config_path,
                                 [&](AdminClient client) { return run_removal(client, options->name); });
      });
  CLI::App& confirmation = *group.add_subcommand(
      "confirm", "State that no running disk was restored from an image, and start the unconfirmed disks");
  add_config_argument(confirmation, options->config_path);
  set_action(confirmation, [options] { return run_admin_command(options->config_path, run_confirmation); });
}

}  // namespace gyrefs::cli
