#include "fuse/requests/snapshot_requests.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "fs/snapshot/snapshot_admin.h"
#include "fuse/channel/query.h"
#include "fuse/channel/snapshot_query.h"
#include "fuse/requests/quota_requests.h"

namespace gyrefs::fuse {
namespace {

// This many entries with the longest names fit into an attribute.
constexpr size_t kMaxListedSnapshotCount = 64;

}  // namespace

Task<Result<std::string>> answer_snapshot_query(const HandlerContext& context, const Request& request,
                                                std::string name) {
  const std::string suffix = name.substr(kSnapshotAttribute.size());
  if (suffix.starts_with(kResultInfix)) {
    CO_RETURN_IF_ERROR(co_await verify_administrator(context, request));
    co_return co_await context.commands.wait_for_result(suffix);
  }
  cluster::SnapshotId previous_id = 0;
  if (!suffix.empty() && !(suffix.starts_with('.') && absl::SimpleAtoi(suffix.substr(1), &previous_id)))
    co_return make_error(ENODATA);
  // A listing of kSnapshotDirectoryName needs this permission too.
  CO_RETURN_IF_ERROR(co_await context.entries.get_authorizer().verify_query(request, X_OK));
  // The names in other projects are not for every user.
  Status administrator_status = make_error(EPERM);
  if (request.inode == kRootInode) administrator_status = co_await verify_administrator(context, request);
  const bool lists_all = administrator_status.ok();
  if (!lists_all && !has_error(administrator_status, EPERM)) co_return administrator_status;
  const auto list_snapshots = [](fs::FileSystem& file_system) {
    return file_system.get_snapshot_admin().fetch_snapshots();
  };
  CO_ASSIGN_OR_RETURN(const auto snapshots, co_await context.run(request, list_snapshots));
  nlohmann::json list = nlohmann::json::array();
  for (const cluster::Snapshot& snapshot : snapshots) {
    if (snapshot.id <= previous_id || (snapshot.directory != request.inode && !lists_all)) continue;
    // A name need not be UTF-8.
    list.push_back({{"id", snapshot.id},
                    {"name_base64", absl::Base64Escape(snapshot.name)},
                    {"directory_inode", snapshot.directory},
                    {"state", cluster::kSnapshotStateNames.at(static_cast<size_t>(snapshot.state))},
                    {"creation_time", Duration(snapshot.creation_time) / 1s}});
    if (list.size() == kMaxListedSnapshotCount) break;
  }
  co_return list.dump();
}

Task<Status> execute_snapshot_command(const HandlerContext& context, const Request& request,
                                      std::string value) {
  CO_RETURN_IF_ERROR(co_await verify_administrator(context, request));
  proto::SnapshotCommand command;
  if (!command.ParseFromString(value) || command.action_case() == proto::SnapshotCommand::ACTION_NOT_SET)
    co_return make_error(EINVAL);
  if (command.has_creation()) {
    command.mutable_creation()->set_directory(request.inode);
    command.mutable_creation()->set_request_id(context.runtime.get_random_number());
  }
  const auto execute = [command](fs::FileSystem& file_system) {
    fs::SnapshotAdmin& admin = file_system.get_snapshot_admin();
    return command.has_creation() ? admin.create_snapshot(command.creation())
                                  : admin.delete_snapshot(command.deletion());
  };
  co_return context.commands.start_command(command.id(), context.node.run(execute, request.deadline));
}

}  // namespace gyrefs::fuse
