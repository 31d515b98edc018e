#include "cluster/block_server_role.h"

#include "base/duration_format.h"
#include "base/guard.h"
#include "base/timeouts.h"
#include "block/client/disk_table_fetch.h"
#include "block/disk_peer.h"
#include "block/lease.h"
#include "block/server/block_server.h"
#include "block/server/superblock.h"
#include "cluster/disk_changes.h"
#include "cluster/leader_client.h"
#include "cluster/settings_check.h"
#include "cluster/settings_service.h"
#include "cluster/stamp_reporter.h"
#include "cluster/view_codec.h"
#include "cluster/vote_service.h"
#include "runtime/combinators.h"

namespace gyrefs::cluster {
namespace {

// Returns once the disk table does not list this block server. `config_index` is in Config::block_servers.
Task<Status> renew_disk_lease(Environment environment, rpc::RpcServer& server, rpc::RpcClient& rpc,
                              block::BlockServer& block_server, size_t config_index) {
  const DiskEntry settings = make_disk_entry(environment.config.block_servers[config_index]);
  std::optional<DiskId> served_disk;
  if (settings.is_initial()) served_disk = config_index;
  Epoch table_epoch = 0;
  const LeasePeriod period = LeaseTiming(environment.config).disk;
  LeaderClient leader(environment, rpc);
  block::Lease lease(environment.runtime);
  Epoch applied_epoch = 0;
  const GaugeRegistration registration = environment.metrics.register_gauges([&](GaugeList& gauges) {
    gauges.add("lease_margin_seconds", std::max(lease.get_remaining_time(), 0ns));
  });
  const auto apply_fence = [&](block::FenceTable table) -> Task<> {
    const Epoch epoch = table.epoch;
    co_await block_server.apply_fence_table(std::move(table));
    applied_epoch = std::max(applied_epoch, epoch);
  };
  const auto make_request = [&] {
    proto::RenewDiskLeaseRequest request;
    *request.mutable_disk() = encode_disk_entry(settings);
    request.set_disk_table_epoch(table_epoch);
    request.set_instance_id(environment.disk_directory.get_instance_id().value_or(0));
    request.set_boot_id(block_server.get_boot_id());
    request.set_latency(block_server.get_disk_latency().count());
    request.set_write_counter(block_server.get_write_counter());
    request.set_has_pending_writes(block_server.has_pending_writes());
    request.set_cpu_percent(static_cast<uint32_t>(100 * environment.runtime.get_cpu_load().utilization));
    const TransferRates rates = block_server.measure_transfer_rates();
    request.set_write_rate(rates.write_rate);
    request.set_read_rate(rates.read_rate);
    request.set_fence_epoch(applied_epoch);
    *request.mutable_stamp_id() = block::encode_stamp_id(block_server.get_stamp().get_id());
    // The catch-up rejects a disk of another cluster.
    if (block_server.is_caught_up()) request.set_stored_fence_epoch(block_server.get_fence_epoch());
    request.set_max_wait_time(period.get_max_wait_time(lease.get_remaining_time()).count());
    return request;
  };
  std::shared_ptr<Event> fence_applied;
  TaskGroup fence_task(environment.runtime);
  while (true) {
    const auto [reply, send_time] =
        co_await leader.call<proto::RenewDiskLeaseReply>(make_request, period.renewal_interval);
    if (reply.has_disk_table()) {
      CO_ASSIGN_OR_RETURN(const DiskTable table, decode_disk_table(reply.disk_table()));
      CO_RETURN_IF_ERROR(environment.disk_directory.adopt_instance_id(table.instance_id));
      CO_ASSIGN_OR_RETURN(const DiskId disk, identify_disk(table, settings));
      if (disk != served_disk.value_or(disk)) {
        co_return make_error(ClusterError::kSuperseded,
                             fmt::format("{} is disk {} of the cluster, but this process serves disk {}",
                                         settings.name, disk, *served_disk));
      }
      served_disk = disk;
      block::set_served_disk(server, disk);
      environment.disk_directory.adopt_table(table);
      block_server.adopt_disk_table();
      table_epoch = table.epoch;
      continue;
    }
    if (reply.lease_duration() > 0) {
      lease.extend(send_time, send_time + std::min(Duration(reply.lease_duration()), period.duration));
      block_server.extend_lease(lease.get_end());
    }
    environment.disk_directory.set_unavailable_disks(
        {reply.unavailable_disks().begin(), reply.unavailable_disks().end()});
    if (reply.has_fence()) {
      // The reports continue while the disk delays the fence.
      const auto& fence = reply.fence();
      if (fence_task.is_empty()) {
        fence_applied = std::make_shared<Event>();
        fence_task.spawn(set_event_after(apply_fence({fence.epoch(),
                                                      fence.next_incarnation(),
                                                      {fence.active().begin(), fence.active().end()},
                                                      block::decode_stamp(fence.stamp())}),
                                         fence_applied));
      }
      co_await fence_applied->wait_until(environment.runtime.get_time() + period.renewal_interval);
    } else {
      co_await environment.runtime.sleep_until(send_time + period.renewal_interval / 16);
    }
  }
}

// The election of a leader may need a replica that this server does not know it has.
Task<> run_table_fetches(Environment environment, block::BlockServer& block_server) {
  rpc::RpcClient rpc(environment, kNoIncarnation);
  // Consecutive samples overlap, so each fetch opens one connection.
  for (uint64_t first_index = environment.runtime.get_random_number();; ++first_index) {
    if (!block_server.has_lease()) co_await block::fetch_disk_table(environment, rpc, first_index);
    block_server.adopt_disk_table();
    co_await environment.runtime.sleep_for(LeaseTiming(environment.config).disk_table_poll_interval);
  }
}

// True if a disk with `stored_duration` counts toward the majority that accepts the configured settings.
bool supports_configured_lease(const Config& config, Duration stored_duration) {
  return stored_duration == 0s || stored_duration == config.lease_duration ||
         std::ranges::count(config.list_previous_lease_durations(), stored_duration) > 0;
}

Status make_stored_lease_error(const Config& config, Duration stored_duration) {
  return make_error(
      EINVAL,
      fmt::format(R"(lease_duration is {0} on the disk, but {1} in the configuration file; )"
                  R"(to change it, stop every process and add previous_lease_duration = "{0}" to every file)",
                  format_duration(stored_duration), format_duration(config.lease_duration)));
}

// The steps of a block server after the check of its settings.
class BlockServerProcess {
 public:
  BlockServerProcess(const Environment& environment, rpc::RpcServer& server, size_t config_index)
      : environment_(environment),
        server_(server),
        config_index_(config_index),
        lease_rpc_(environment, kNoIncarnation),
        stamps_(environment, lease_rpc_, config_index) {
    lease_rpc_.raise_priority();
  }

  Task<Status> run_steps(Disk& disk, SectorUsageReader read_usage, std::function<void()> on_ready) {
    CO_ASSIGN_OR_RETURN(const bool is_blank,
                        co_await block::is_disk_blank(environment_, disk, config_index_));
    if (is_blank && GYREFS_GUARD(blank_disk_admission)) {
      if (on_ready) std::exchange(on_ready, {})();
      CO_RETURN_IF_ERROR(co_await stamps_.wait_as_blank_disk(server_));
    }
    CO_ASSIGN_OR_RETURN(block_server_, co_await block::BlockServer::load(environment_, disk, config_index_));
    if (on_ready) on_ready();
    Runtime& runtime = environment_.runtime;
    co_return co_await run_until_first(
        runtime, run_until_first(runtime, block_server_->wait_for_failure(), stamps_.wait_for_refusal()),
        serve_disk(std::move(read_usage)));
  }

 private:
  Task<Status> serve_disk(SectorUsageReader read_usage) {
    CO_ASSIGN_OR_RETURN(const bool is_outdated, co_await stamps_.wait_until_cleared(server_, *block_server_));
    CO_RETURN_IF_ERROR(co_await block_server_->start(server_, is_outdated));
    block_server_->start_disk_probes();
    block_server_->start_unused_sector_scans(
        std::bind_front(std::move(read_usage), environment_, config_index_));
    VoteService votes(environment_, server_);
    TaskGroup table_fetches(environment_.runtime);
    table_fetches.spawn(run_table_fetches(environment_, *block_server_));
    co_return co_await renew_disk_lease(environment_, server_, lease_rpc_, *block_server_, config_index_);
  }

  Environment environment_;
  rpc::RpcServer& server_;
  const size_t config_index_;
  // The stamp reports share the connections of the renewals.
  rpc::RpcClient lease_rpc_;
  std::unique_ptr<block::BlockServer> block_server_;
  StampReporter stamps_;
};

}  // namespace

Task<Status> run_block_server(Environment environment, rpc::RpcServer& server, Disk& disk, DiskId disk_id,
                              SectorUsageReader read_usage, std::function<void()> on_ready) {
  const Config& config = environment.config;
  const Result<block::StoredSettings> stored =
      co_await block::read_stored_settings(environment, disk, disk_id);
  std::optional<SettingsService> settings_service;
  if (stored.ok() && supports_configured_lease(config, stored->lease_duration))
    settings_service.emplace(environment, server);
  SettingsCheck settings(environment, config.block_servers.at(disk_id).name);
  // The cluster's refusal comes first, because it names values of which the disk has only a fingerprint.
  CO_ASSIGN_OR_RETURN(const bool is_accepted, co_await settings.poll_servers());
  if (!stored.ok()) co_return stored.status();
  // A migration cannot be undone, so it waits until most of the cluster runs this version.
  if (!is_accepted && (!stored->has_current_format || stored->lease_duration != config.lease_duration)) {
    if (!settings_service) co_return make_stored_lease_error(config, stored->lease_duration);
    // The launcher may start the other processes only after this one is ready.
    if (on_ready) std::exchange(on_ready, {})();
    CO_RETURN_IF_ERROR(co_await settings.wait_for_acceptance());
  }
  if (!settings_service) settings_service.emplace(environment, server);

  BlockServerProcess process(environment, server, disk_id);
  co_return co_await run_until_first(environment.runtime, settings.wait_for_refusal(),
                                     process.run_steps(disk, std::move(read_usage), std::move(on_ready)));
}

}  // namespace gyrefs::cluster
