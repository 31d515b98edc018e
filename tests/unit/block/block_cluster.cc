#include "block_cluster.h"

#include <absl/cleanup/cleanup.h>

namespace gyrefs::block {

Config make_block_config(const BlockClusterOptions& options) {
  Config config{.cluster_name = "test", .fault_tolerance = options.fault_tolerance};
  for (DiskId disk = 0; disk < options.server_count; ++disk) {
    const std::string name = fmt::format("disk-{}", disk);
    config.block_servers.push_back({name, {name, 7000}, name, name, options.disk_size});
  }
  return config;
}

BlockCluster::BlockCluster(const BlockClusterOptions& options)
    : simulator(options.seed, make_block_config(options)), clients(simulator.get_environment(), 1) {
  for (const BlockServerConfig& config : simulator.get_config().block_servers) {
    SimulatedDisk& disk = simulator.add_disk(config.disk_size);
    EXPECT_OK(simulator.run(format_disk(simulator.get_environment(), disk, servers.size(), 77, false)));
    servers.push_back({.process = simulator.add_process(config.name), .disk = disk});
  }
  for (DiskId disk = 0; disk < servers.size(); ++disk) {
    servers[disk].process.start(
        [this, disk](Environment environment) { return run_server(environment, disk); });
  }
  simulator.run(wait_until_caught_up());
}

BlockCluster::~BlockCluster() {
  for (Server& server : servers) {
    if (!server.process.is_crashed()) server.process.crash();
  }
}

Task<> BlockCluster::run_server(Environment environment, DiskId disk_id) {
  Server& server = servers[disk_id];
  const auto rpc_server =
      rpc::RpcServer::create(environment, environment.config.block_servers[disk_id].address);
  CO_ASSERT_OK(rpc_server);
  const auto block_server = co_await BlockServer::open(environment, **rpc_server, server.disk, disk_id);
  server.exit_status = block_server.status();
  if (!block_server.ok()) co_return;
  server.block_server = block_server->get();
  const absl::Cleanup clear_pointer = [&server] { server.block_server = nullptr; };
  server.block_server->extend_lease(environment.runtime.get_time() + lease_duration);
  if (read_usage) server.block_server->start_unused_sector_scans(read_usage);
  server.exit_status = co_await server.block_server->wait_for_failure();
}

bool BlockCluster::is_caught_up() const {
  return std::ranges::all_of(servers, [](const Server& server) {
    return server.process.is_crashed() || (server.block_server && server.block_server->is_caught_up());
  });
}

Task<> BlockCluster::wait_until_caught_up() {
  while (!is_caught_up()) co_await simulator.sleep_for(5ms);
}

Task<> BlockCluster::salvage_until_caught_up() {
  const proto::SalvageMetadataRequest request;
  do {
    for (const BlockServerConfig& server : simulator.get_config().block_servers)
      std::ignore =
          co_await clients.rpc.call<proto::SalvageMetadataReply>(rpc::Peer{server.address}, request);
    co_await simulator.sleep_for(100ms);
  } while (!is_caught_up());
}

void BlockCluster::allocate_data_area(DiskId disk) {
  ShardRows shard{kTestShard, {}};
  shard.rows.insert({0, get_data_sector_count(simulator.get_config().block_servers[disk].disk_size)});
  EXPECT_OK(simulator.run(clients.sectors.allocate_shards(disk, 1, {shard})));
}

void BlockCluster::grant_page_quotas() {
  quota_rpc_.emplace(simulator.get_environment(), 1);
  for (DiskId disk = 0; disk < servers.size(); ++disk) tasks_.spawn(grant_page_quota(disk));
}

Task<> BlockCluster::grant_page_quota(DiskId disk) {
  const rpc::Peer peer{simulator.get_config().block_servers[disk].address};
  for (proto::PageQuotaRequest request;; co_await simulator.sleep_for(5ms)) {
    const auto reply = co_await quota_rpc_->call<proto::PageQuotaReply>(peer, request);
    if (reply.ok()) request.set_sector_count(reply->needed_sector_count());
  }
}

void BlockCluster::restart_all() {
  for (Server& server : servers) {
    if (!server.process.is_crashed()) server.process.crash(CrashKind::kPowerLoss);
    server.process.restart();
  }
}

void BlockCluster::restart_with_snapshot(DiskId disk, SimulatedDisk::Snapshot snapshot) {
  Server& server = servers[disk];
  if (!server.process.is_crashed()) server.process.crash();
  server.disk.restore_snapshot(std::move(snapshot));
  server.process.restart();
}

size_t BlockCluster::corrupt_bytes(DiskId disk_id, std::string_view bytes) {
  SimulatedDisk& disk = servers[disk_id].disk;
  const Buffer buffer = disk.read_now(0, disk.get_size());
  const std::string_view contents = buffer.get_view();
  size_t copy_count = 0;
  for (size_t offset = contents.find(bytes); offset != std::string_view::npos;
       offset = contents.find(bytes, offset + 1)) {
    disk.write_now(offset, std::string(1, static_cast<char>(bytes[0] ^ 1)));
    ++copy_count;
  }
  return copy_count;
}

}  // namespace gyrefs::block
