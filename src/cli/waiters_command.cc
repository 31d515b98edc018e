#include <set>

#include "base/console_output.h"
#include "cli/admin_client.h"
#include "cli/command.h"
#include "cli/report_format.h"
#include "proto/fs.pb.h"
#include "runtime/combinators.h"
#include "token/waiter_list.h"

namespace gyrefs::cli {
namespace {

constexpr Duration kAnswerTimeout = 2s;

struct WaitersOptions {
  std::string config_path;
  bool prints_json = false;
  uint64_t min_wait_microseconds = 100'000;
};

// Joins the waiters of the token servers with the calls that members wait for.
class WaiterCollector {
 public:
  WaiterCollector(const AdminClient& client, cluster::ClusterView view, Duration min_wait_time)
      : client_(client), view_(std::move(view)), min_wait_time_(min_wait_time) {}

  Task<Result<Json>> collect() {
    CO_ASSIGN_OR_RETURN(const auto token_waiters,
                        co_await token::list_token_waiters(client_.rpc, view_, kAnswerTimeout));
    for (const token::WaiterDescription& waiter : token_waiters)
      requests_[waiter.requester].add_inodes(waiter.request.inode);
    TaskGroup queries(client_.runtime);
    for (const auto& [incarnation, member] : view_.members) {
      if (member.state == cluster::MemberState::kActive) queries.spawn(query_member(incarnation));
    }
    co_await queries.join();

    for (const token::WaiterDescription& waiter : token_waiters) add_token_waiter(waiter);
    for (const auto& [member, reply] : replies_) {
      for (const auto& wait : reply.waits()) {
        add_waiter(member, Duration(wait.wait_nanoseconds()), wait.inode(), {wait.peer()},
                   {{"kind", wait.is_metanode_call() ? "metanode reply" : "writer reply"}});
      }
    }
    std::ranges::sort(waiters_, std::greater(),
                      [](const Json& waiter) { return waiter["wait_seconds"].get<double>(); });
    Json unresponsive_members = Json::array();
    for (const Incarnation member : unresponsive_members_)
      unresponsive_members.push_back(encode_member(member));
    co_return Json{{"waiters", waiters_}, {"unresponsive_members", unresponsive_members}};
  }

 private:
  Task<> query_member(Incarnation member) {
    auto reply = co_await client_.rpc.call<proto::ListMemberWaitsReply>(
        rpc::Peer{view_.members.at(member).address}, requests_[member], {.timeout = kAnswerTimeout});
    if (!reply.ok()) {
      unresponsive_members_.insert(member);
      co_return;
    }
    for (const auto& entry : reply->paths()) paths_.try_emplace(entry.inode(), entry.path());
    replies_[member] = *std::move(reply);
  }

  Json encode_member(Incarnation incarnation) const {
    const auto state = static_cast<size_t>(view_.get_state(incarnation));
    return {{"name", view_.get_member_name(incarnation)},
            {"incarnation", incarnation},
            {"state", unresponsive_members_.contains(incarnation) ? "unresponsive"
                                                                  : cluster::kMemberStateNames.at(state)}};
  }

  void add_token_waiter(const token::WaiterDescription& waiter) {
    const token::TokenMessage& request = waiter.request;
    Json details{
        {"kind", fmt::format("{} token", token::kTokenKindNames.at(static_cast<size_t>(request.kind)))},
        {"mode", token::kTokenModeNames.at(static_cast<size_t>(request.mode))},
        {"begin", request.range.begin},
        {"end", request.range.end == kInfinity ? Json() : Json(request.range.end)}};
    if (waiter.is_lock) {
      details["kind"] = request.family == token::LockFamily::kFlock ? "flock lock" : "fcntl lock";
      details["pid"] = request.process_id;
    }
    add_waiter(waiter.requester, waiter.wait_time, request.inode, waiter.holders, details);
  }

  void add_waiter(Incarnation member, Duration wait_time, InodeId inode,
                  const std::vector<Incarnation>& holders, const Json& details) {
    if (wait_time < min_wait_time_) return;
    const auto path = paths_.find(inode);
    Json& waiter = waiters_.emplace_back(Json{{"waiter", encode_member(member)},
                                              {"wait_seconds", encode_seconds(wait_time)},
                                              {"inode", inode},
                                              {"path", path == paths_.end() ? Json() : Json(path->second)},
                                              {"holders", Json::array()}});
    for (const char* key : {"kind", "mode", "begin", "end", "pid"}) waiter[key] = details.value(key, Json());
    for (const Incarnation holder : holders) waiter["holders"].push_back(encode_member(holder));
  }

  const AdminClient client_;
  const cluster::ClusterView view_;
  const Duration min_wait_time_;
  std::map<Incarnation, proto::ListMemberWaitsRequest> requests_;
  std::map<Incarnation, proto::ListMemberWaitsReply> replies_;
  std::set<Incarnation> unresponsive_members_;
  std::map<InodeId, std::string> paths_;
  std::vector<Json> waiters_;
};

std::string format_members(const Json& members) {
  Json names = Json::array();
  for (const Json& member : members) {
    const std::string name = member["name"];
    names.push_back(member["state"] == "active" ? name : name + " (" + format_text(member["state"]) + ")");
  }
  return format_text(names);
}

void print_waiter_table(const Json& report) {
  std::vector<TableRow> rows{{"WAITED", "NODE", "PID", "FOR", "MODE", "RANGE", "HELD BY", "FILE"}};
  for (const Json& waiter : report["waiters"]) {
    rows.push_back(
        {format_seconds(waiter["wait_seconds"]), format_text(waiter["waiter"]["name"]),
         format_text(waiter["pid"]), format_text(waiter["kind"]), format_text(waiter["mode"]),
         format_range(waiter), format_members(waiter["holders"]),
         waiter["path"].is_null() ? "inode " + waiter["inode"].dump() : format_text(waiter["path"])});
  }
  if (rows.size() > 1) {
    print_table(rows);
  } else {
    print_output("No waiters\n");
  }
  if (!report["unresponsive_members"].empty()) {
    print_output("\nThe list lacks the answers of {}\n", format_members(report["unresponsive_members"]));
  }
}

Task<Status> print_waiters(AdminClient client, const WaitersOptions& options) {
  CO_ASSIGN_OR_RETURN(cluster::ClusterView view,
                      co_await cluster::fetch_cluster_view(client.get_environment(), client.rpc));
  WaiterCollector collector(client, std::move(view),
                            std::chrono::microseconds(options.min_wait_microseconds));
  CO_ASSIGN_OR_RETURN(const Json report, co_await collector.collect());
  if (options.prints_json) {
    print_json(report);
  } else {
    print_waiter_table(report);
  }
  co_return Status();
}

}  // namespace

void add_waiters_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "waiters", "List who waits for a token, a lock or another node, and who holds it");
  const auto options = std::make_shared<WaitersOptions>();
  add_config_argument(command, options->config_path);
  command.add_flag("--json", options->prints_json, "Print JSON");
  command.add_option("--min-wait", options->min_wait_microseconds, "Omit shorter waits (default 100ms)")
      ->transform(make_microseconds_transform())
      ->type_name("DURATION");
  set_action(command, [options] {
    return run_admin_command(options->config_path,
                             [&](AdminClient client) { return print_waiters(client, *options); });
  });
}

}  // namespace gyrefs::cli
