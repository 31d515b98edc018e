#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <spdlog/fmt/chrono.h>
#include <sys/stat.h>

#include <cstring>
#include <thread>

#include "cli/command.h"
#include "cli/report_format.h"
#include "fuse/channel/query.h"
#include "fuse/channel/snapshot_query.h"
#include "proto/snapshot.pb.h"

namespace gyrefs::cli {
namespace {

constexpr Duration kDeletionPollInterval = 100ms;

struct SnapshotOptions {
  std::string directory;
  std::string name;
  std::optional<uint64_t> id;
  bool prints_json = false;
};

Status send_snapshot_command(const std::string& path, const proto::SnapshotCommand& command) {
  ASSIGN_OR_RETURN(const int error, execute_mount_command(path, kSnapshotAttribute, command));
  if (error == 0) return {};
  const std::map<int, std::string> messages{
      {EOPNOTSUPP, path + " is not a GyreFS mount"},
      {EPERM, "only root can create and delete snapshots, and only while " + path + " is mounted"},
      {EINVAL, R"(a name must not be empty, "." or "..", and must not contain "/")"},
      {ENAMETOOLONG, "a name has at most 255 bytes"},
      {ENOTDIR, path + " is neither the root of the file system nor the directory of a project"},
      {EINPROGRESS, "the scan of the project has not finished; `gyrefs project create` repeats it"},
      {ENOTEMPTY, path + "/.snapshots exists, and would hide the snapshots; rename it"},
      {EEXIST, path + " already has a snapshot of that name"},
      {EMLINK, "the file system has the maximum of 256 snapshots; delete one"},
      {EBUSY,
       "a node has not paused in time, or nodes keep joining or failing; the leader's log has the cause"}};
  const auto message = messages.find(error);
  return make_error(error, message != messages.end()
                               ? message->second
                               : "cannot send the command to " + path + ": " + std::strerror(error));
}

Result<Json> fetch_snapshots(const std::string& path) {
  Json snapshots = Json::array();
  for (uint64_t last_id = 0;; last_id = snapshots.back()["id"]) {
    ASSIGN_OR_RETURN(const std::string text,
                     query_mount(path, fmt::format("{}.{}", kSnapshotAttribute, last_id)));
    Json page = Json::parse(text);
    if (page.empty()) return snapshots;
    for (Json& snapshot : page) {
      std::string name;
      absl::Base64Unescape(snapshot["name_base64"].get<std::string>(), &name);
      snapshot.erase("name_base64");
      snapshot["name"] = name;
      snapshots.push_back(std::move(snapshot));
    }
  }
}

// Returns the snapshot of the directory that has the name of `options`, or any that has its id.
Result<Json> find_snapshot(const SnapshotOptions& options) {
  ASSIGN_OR_RETURN(const Json snapshots, fetch_snapshots(options.directory));
  // The inode number is cached. Other attributes would need the metanode of the directory.
  struct statx attributes{};
  if (!options.id &&
      statx(AT_FDCWD, options.directory.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &attributes) != 0)
    return make_error(errno, "cannot stat " + options.directory + ": " + std::strerror(errno));
  for (const Json& snapshot : snapshots) {
    if (options.id ? snapshot["id"] == *options.id
                   : snapshot["name"] == options.name && snapshot["state"] == "ready" &&
                         snapshot["directory_inode"] == attributes.stx_ino)
      return snapshot;
  }
  return make_error(ENOENT, options.directory + " has no such snapshot");
}

Status create_snapshot(const SnapshotOptions& options) {
  proto::SnapshotCommand command;
  command.mutable_creation()->set_name(options.name);
  RETURN_IF_ERROR(send_snapshot_command(options.directory, command));
  if (!options.prints_json) return {};
  ASSIGN_OR_RETURN(const Json snapshot, find_snapshot(options));
  print_json(snapshot);
  return {};
}

Status delete_snapshot(SnapshotOptions options) {
  ASSIGN_OR_RETURN(Json snapshot, find_snapshot(options));
  options.id = snapshot["id"].get<uint64_t>();
  proto::SnapshotCommand command;
  command.mutable_deletion()->set_id(*options.id);
  RETURN_IF_ERROR(send_snapshot_command(options.directory, command));
  for (;; std::this_thread::sleep_for(kDeletionPollInterval)) {
    Status status = find_snapshot(options).status();
    if (has_error(status, ENOENT)) break;
    if (!status.ok()) return status;
  }
  snapshot["state"] = "deleted";
  if (options.prints_json) print_json(snapshot);
  return {};
}

Status print_snapshots(const SnapshotOptions& options) {
  ASSIGN_OR_RETURN(const Json snapshots, fetch_snapshots(options.directory));
  if (options.prints_json) {
    print_json({{"snapshots", snapshots}});
    return {};
  }
  std::vector<TableRow> rows{{"ID", "NAME", "SCOPE", "STATE", "CREATED"}};
  for (const Json& snapshot : snapshots) {
    const Json& directory = snapshot["directory_inode"];
    rows.push_back({format_text(snapshot["id"]), format_text(snapshot["name"]),
                    directory == kRootInode ? "file system" : "project " + format_text(directory),
                    format_text(snapshot["state"]),
                    fmt::format("{:%FT%T}", fmt::localtime(snapshot["creation_time"].get<std::time_t>()))});
  }
  print_table(rows);
  return {};
}

CLI::App& add_snapshot_subcommand(CLI::App& parent, const char* name, const char* description,
                                  const std::shared_ptr<SnapshotOptions>& options,
                                  std::function<Status(const SnapshotOptions&)> action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.add_option("DIRECTORY", options->directory, "The root of a mount, or the directory of a project")
      ->required();
  command.add_flag("--json", options->prints_json, "Print JSON");
  set_action(command, [options, action = std::move(action)] { return action(*options); });
  return command;
}

}  // namespace

void add_snapshot_command(CLI::App& parent) {
  CLI::App& snapshot =
      *parent.add_subcommand("snapshot", "Keep read-only states of the file system or a project");
  snapshot.require_subcommand(1);
  const auto options = std::make_shared<SnapshotOptions>();
  add_snapshot_subcommand(snapshot, "create", "Create DIRECTORY/.snapshots/NAME", options, create_snapshot)
      .add_option("NAME", options->name, "The name of the snapshot")
      ->required();
  add_snapshot_subcommand(snapshot, "list", "List the snapshots of DIRECTORY", options, print_snapshots);
  CLI::App& selection = *add_snapshot_subcommand(snapshot, "delete", "Delete a snapshot, and free its space",
                                                 options, delete_snapshot)
                             .add_option_group("Snapshot")
                             ->require_option(1);
  selection.add_option("NAME", options->name, "The name of the snapshot");
  selection.add_option("--id", options->id, "Its id, from `gyrefs snapshot list DIRECTORY`");
}

}  // namespace gyrefs::cli
