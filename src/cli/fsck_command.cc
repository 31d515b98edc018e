#include "base/console_output.h"
#include "cli/command.h"
#include "cli/config_file.h"
#include "cli/local_address.h"
#include "cli/metadata_loss.h"
#include "cli/process_context.h"
#include "cluster/disk_survey.h"
#include "cluster/settings_check.h"
#include "fsck/fsck.h"
#include "runtime/combinators.h"

namespace gyrefs::cli {
namespace {

constexpr Duration kConnectTimeout = 60s;

struct FsckOptions {
  std::string config_path;
  bool repairs = false;
  std::vector<std::string> absent_disks;
};

void print_repair_step(const std::string& description) {
  print_output("{}\n", description);
  // An interrupted repair must have said what it has discarded.
  if (!report_status({})) std::_Exit(EXIT_FAILURE);
}

Task<Result<fsck::FsckReport>> check_running_cluster(Environment environment, rpc::RpcServer& server,
                                                     const FsckOptions& options) {
  cluster::SettingsCheck settings(environment);
  const auto acceptance =
      co_await run_with_timeout(environment.runtime, kConnectTimeout, settings.wait_for_acceptance());
  CO_RETURN_IF_ERROR(acceptance.value_or(make_error(ETIMEDOUT, fsck::kNoLeaderMessage)));
  if (options.repairs) {
    const std::set<std::string> absent_disks(options.absent_disks.begin(), options.absent_disks.end());
    co_return co_await fsck::repair_file_system(environment, server, print_repair_step, absent_disks);
  }
  CO_ASSIGN_OR_RETURN(fsck::FsckReport report, co_await fsck::check_file_system(environment, server));
  // A consistent file system may still lack whole subtrees or its last changes.
  rpc::RpcClient rpc(environment, kNoIncarnation);
  if ((co_await cluster::survey_known_disks(environment, rpc)).has_metadata_loss())
    print_output("Warning: {}\n", describe_metadata_loss(environment.config));
  co_return report;
}

Status run_fsck(const FsckOptions& options) {
  ASSIGN_OR_RETURN(const Config config, load_config(options.config_path));
  ASSIGN_OR_RETURN(const std::string host, find_local_host(config));
  ProcessContext context(config, "fsck");
  ASSIGN_OR_RETURN(const auto server, rpc::RpcServer::create(context.get_environment(), {host, 0}));
  const auto report =
      context.get_runtime().run(check_running_cluster(context.get_environment(), *server, options));
  context.cancel_tasks();
  if (!report.ok()) return report.status();
  for (const std::string& problem : report->problems) print_output("{}\n", problem);
  for (const fsck::DamagedFile& file : report->damaged_files) print_output("{}\n", file.describe());
  print_output("{} inodes, {} regions, {} bytes of data: {}\n", report->inode_count, report->region_count,
               report->data_bytes, report->problems.empty() ? "clean" : "damaged");
  if (report->problems.empty()) return {};
  return make_error(EUCLEAN, fmt::format("fsck found {} problems", report->problems.size()));
}

}  // namespace

void add_fsck_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "fsck", "Check a file system whose block servers and managers run, and that no node has mounted");
  const auto options = std::make_shared<FsckOptions>();
  add_config_argument(command, options->config_path);
  CLI::Option* const repair_flag = command.add_flag(
      "--repair", options->repairs,
      "Make the file system consistent, and print each change. After a loss beyond "
      "fault_tolerance, also expel the nodes, admit the waiting disks, and make the loss final");
  command
      .add_option("--without", options->absent_disks,
                  "Repair although this block server does not answer, and give up what only its disk holds")
      ->type_name("NAME[,NAME...]")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs(repair_flag);
  set_action(command, [options] { return run_fsck(*options); });
}

}  // namespace gyrefs::cli
