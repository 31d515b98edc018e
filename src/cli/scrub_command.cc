#include "base/console_output.h"
#include "base/range.h"
#include "base/timeouts.h"
#include "cli/admin_client.h"
#include "cli/command.h"
#include "cli/metadata_loss.h"
#include "cli/report_format.h"
#include "proto/block.pb.h"
#include "proto/space.pb.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace gyrefs::cli {
namespace {

constexpr Duration kStepDuration = 1s;
constexpr Duration kDamagePollInterval = 5 * kStepDuration;
// Allows for a change of the leader, in addition to two lease periods.
constexpr Duration kRetryTimeout = 30s;

struct ScrubOptions {
  std::string config_path;
  bool prints_json = false;
};

// Drives a scrub in short steps, so that it ends with the command.
class ScrubDriver {
 public:
  explicit ScrubDriver(const AdminClient& client) : client_(client) {}

  Task<Result<Json>> run() {
    CO_ASSIGN_OR_RETURN(view_, co_await cluster::fetch_cluster_view(client_.get_environment(), client_.rpc));
    print_diagnostic("Scrubbing the metadata of {} block servers, and then the data\n",
                     std::ranges::count_if(view_.disk_table.entries, &DiskEntry::has_address));
    TaskGroup metadata_scrubs(client_.runtime);
    for (const DiskEntry& server : view_.disk_table.entries) {
      if (server.has_address()) metadata_scrubs.spawn(scrub_metadata(server));
    }
    co_await metadata_scrubs.join();
    CO_RETURN_IF_ERROR(co_await scrub_data());
    co_return std::move(report_);
  }

  const DiskTable& get_disk_table() const { return view_.disk_table; }

 private:
  void add_count(const char* key, uint64_t count) { report_[key] = report_[key].get<uint64_t>() + count; }

  Task<> scrub_metadata(DiskEntry server) {
    proto::ScrubMetadataRequest request;
    do {
      const auto reply = co_await client_.rpc.call<proto::ScrubMetadataReply>(
          rpc::Peer{server.address}, request, {.timeout = kRetryTimeout});
      if (!reply.ok()) {
        report_["skipped_block_servers"].push_back(server.name);
        co_return;
      }
      add_count("verified_metadata_entry_count", reply->verified_entry_count());
      add_count("corrupt_metadata_entry_count", reply->corrupt_entry_count());
      add_count("rewritten_structure_count", reply->rewritten_structure_count());
      request.set_batch_position(reply->batch_position());
      *request.mutable_next_page() = reply->next_page();
      request.set_position(reply->position());
      request.set_end_position(reply->end_position());
      if (is_progress_due()) {
        print_diagnostic("Metadata: {} entries verified\n", report_["verified_metadata_entry_count"].dump());
      }
    } while (request.batch_position() < request.end_position());
  }

  Task<Status> scrub_data() {
    proto::SpaceScrubRequest request;
    request.set_max_nanoseconds(kStepDuration.count());
    do {
      CO_ASSIGN_OR_RETURN(const proto::SpaceScrubReply reply,
                          co_await run_until_first(client_.runtime, run_data_step(request),
                                                   wait_for_metadata_damage(view_.disk_table)));
      add_count("scrubbed_bytes", reply.scrubbed_bytes());
      add_count("repaired_sector_count", reply.repaired_sector_count());
      add_count("incomplete_region_count", reply.incomplete_region_count());
      add_count("failed_region_count", reply.failed_region_count());
      report_["lost_bytes"] = reply.lost_bytes();
      request.set_next_region(reply.next_region());
      request.set_last_region(reply.last_region());
      const uint64_t total_bytes = report_["scrubbed_bytes"].get<uint64_t>() + reply.remaining_bytes();
      print_diagnostic(
          "Data: {} of {} ({}%), {} sectors repaired\n", format_bytes(report_["scrubbed_bytes"]),
          format_bytes(total_bytes),
          100 - divide_rounding_up(100 * reply.remaining_bytes(), std::max<uint64_t>(total_bytes, 1)),
          report_["repaired_sector_count"].dump());
    } while (request.next_region() <= request.last_region());
    co_return Status();
  }

  Task<Result<proto::SpaceScrubReply>> run_data_step(const proto::SpaceScrubRequest& request) {
    const Duration timeout = kRetryTimeout + 2 * client_.config.lease_duration;
    Backoff backoff(client_.runtime, kSlowRetry);
    for (std::optional<TimePoint> deadline;;) {
      auto reply = co_await cluster::call_leader<proto::SpaceScrubReply>(client_.rpc, view_, request);
      if (!deadline) deadline = client_.runtime.get_time() + timeout;
      if (reply.ok() || client_.runtime.get_time() > *deadline) co_return reply;
      co_await backoff.wait_for_retry();
      CO_ASSIGN_OR_RETURN(
          view_, co_await cluster::fetch_cluster_view(client_.get_environment(), client_.rpc, timeout));
    }
  }

  // Fails once some metadata has no intact replica, because a data step that needs it never ends.
  Task<Result<proto::SpaceScrubReply>> wait_for_metadata_damage(DiskTable disks) {
    while (true) {
      co_await client_.runtime.sleep_for(kDamagePollInterval);
      const Status repair = co_await wait_for_metadata_repair(client_, disks, Duration());
      if (has_error(repair, EIO)) co_return repair;
    }
  }

  bool is_progress_due() {
    if (client_.runtime.get_time() < progress_time_) return false;
    progress_time_ = client_.runtime.get_time() + kStepDuration;
    return true;
  }

  const AdminClient client_;
  cluster::ClusterView view_;
  TimePoint progress_time_ = client_.runtime.get_time() + kStepDuration;
  Json report_{{"verified_metadata_entry_count", 0},
               {"corrupt_metadata_entry_count", 0},
               {"rewritten_structure_count", 0},
               {"skipped_block_servers", Json::array()},
               {"scrubbed_bytes", 0},
               {"repaired_sector_count", 0},
               {"incomplete_region_count", 0},
               {"failed_region_count", 0},
               {"lost_bytes", 0}};
};

Task<Status> run_scrub(AdminClient client, const ScrubOptions& options) {
  ScrubDriver driver(client);
  CO_ASSIGN_OR_RETURN(const Json report, co_await driver.run());
  if (options.prints_json) {
    print_json(report);
  } else {
    print_output("Metadata: {} entries verified, {} corrupt\n",
                 report["verified_metadata_entry_count"].dump(),
                 report["corrupt_metadata_entry_count"].dump());
    if (report["rewritten_structure_count"] != 0) {
      print_output("Rewritten: {} invalid superblocks, anchors or logs\n",
                   report["rewritten_structure_count"].dump());
    }
    print_output("Data: {} verified, {} sectors repaired, {} regions incomplete, {} lost\n",
                 format_bytes(report["scrubbed_bytes"]), report["repaired_sector_count"].dump(),
                 report["incomplete_region_count"].dump(), format_bytes(report["lost_bytes"]));
  }
  if (report["lost_bytes"] != 0) {
    co_return make_error(EIO, format_bytes(report["lost_bytes"]) + " of file data cannot be recovered");
  }
  if (!report["skipped_block_servers"].empty()) {
    co_return make_error(
        EIO, "the scrub is incomplete: no answer from " + format_text(report["skipped_block_servers"]));
  }
  if (report["failed_region_count"] != 0) {
    co_return make_error(
        EIO, fmt::format("the scrub is incomplete: {} regions have a shard that cannot be read or repaired",
                         report["failed_region_count"].dump()));
  }
  // A block server drops its corrupt entries, and then copies them from the other replicas.
  const bool has_dropped_entries = report["corrupt_metadata_entry_count"] != 0;
  // Another reader may have dropped entries. A server reports only after kCatchUpTimeout that no peer has
  // them.
  const Duration timeout = has_dropped_entries ? kRetryTimeout : 3 * kCatchUpTimeout;
  const Status repair = co_await wait_for_metadata_repair(client, driver.get_disk_table(), timeout);
  co_return has_error(repair, ETIMEDOUT) && !has_dropped_entries ? Status() : repair;
}

}  // namespace

void add_scrub_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "scrub", "Verify and repair all data and metadata, while the file system is in use");
  const auto options = std::make_shared<ScrubOptions>();
  add_config_argument(command, options->config_path);
  command.add_flag("--json", options->prints_json, "Print the result as JSON");
  set_action(command, [options] {
    return run_admin_command(options->config_path,
                             [&](AdminClient client) { return run_scrub(client, *options); });
  });
}

}  // namespace gyrefs::cli
