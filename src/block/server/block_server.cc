#include "block/server/block_server.h"

#include "base/guard.h"
#include "base/timeouts.h"
#include "block/server/admin_service.h"
#include "block/server/data_service.h"
#include "block/server/dead_row_trimmer.h"
#include "block/server/page_evictor.h"
#include "block/server/peer_service.h"
#include "block/server/replica_host.h"
#include "block/server/salvage_service.h"
#include "block/server/shard_service.h"
#include "block/server/superblock.h"
#include "block/server/unused_sector_scanner.h"
#include "block/server/versioned_service.h"
#include "runtime/combinators.h"

namespace gyrefs::block {

struct BlockServer::Components {
  Components(const Environment& parent, Disk& raw_disk, const DiskIdentity& identity, size_t config_index)
      : tasks(parent.tasks),
        environment(parent.with_tasks(tasks)),
        layout(identity.layout),
        disk(environment, raw_disk),
        store(environment, disk, identity.layout, std::bind_front(&Components::handle_lost_entry, this)),
        scrubber(environment, disk, store, identity),
        access(environment, store),
        shards(environment, store),
        rpc(environment, kNoIncarnation),
        boot_id(environment.runtime.get_random_number()),
        host(environment, rpc, disk, store, config_index) {
    rpc.set_history(&access.get_fence_table().stamp);
  }
  ~Components() {
    tasks.cancel();
    if (rpc_server != nullptr) rpc_server->set_history(nullptr);
  }

  Task<Status> recover(uint64_t cluster_id);
  // Never returns if the disk fails.
  Task<Status> store_boot_records();
  void start_services(rpc::RpcServer& server);
  void handle_lost_entry(const StoreKey& key, const proto::StoreEntry& entry);
  Task<> run_disk_probes();
  Task<> find_page_sectors(std::function<Task<Result<SectorUsage>>()> read_usage);

  TaskGroup tasks;
  Environment environment;
  DiskLayout layout;
  MonitoredDisk disk;
  MetadataStore store;
  StructureScrubber scrubber;
  AccessControl access;
  ShardTable shards;
  rpc::RpcClient rpc;
  // Null until the services start.
  rpc::RpcServer* rpc_server = nullptr;
  uint64_t boot_id;
  bool is_first_boot = false;
  bool is_state_loaded = false;
  ReplicaHost host;
  ReplicaTable& replicas = host.get_replicas();
  std::optional<PageEvictor> evictor;
  std::optional<DataService> data_service;
  std::optional<ShardService> shard_service;
  std::optional<PeerService> peer_service;
  std::optional<VersionedService> versioned_service;
  std::optional<AdminService> admin_service;
  std::optional<SalvageService> salvage_service;
};

Task<Status> BlockServer::Components::recover(uint64_t cluster_id) {
  CO_RETURN_IF_ERROR(co_await store.recover(std::bind_front(&ShardTable::restore_record, &shards)));
  DiskLog& log = store.get_log();
  // Outdated anchors can leave less space than the log compactor needs.
  if (log.get_end() - log.get_tail() > layout.get_metadata_capacity())
    log.set_overflow_handler(std::bind_front(&MonitoredDisk::set_failure, &disk));
  is_first_boot = log.get_end() == 0 && log.get_initial_integrity() == proto::ReplicaState::COMPLETE;
  co_await access.load_fence_table();
  co_await host.load_replicas(cluster_id);
  is_state_loaded = true;

  if (store.has_lost_records()) {
    environment.count_event("probe_disk_log_corrupt");
    environment.logger.error("the disk log is corrupt before position {}", log.get_damage_end());
    for (auto& [replica_set, replica] : replicas) replica.store_state();
  } else if (log.get_damage_end() != 0) {
    environment.count_event("probe_obsolete_batch_corrupt");
    environment.logger.warn("the disk log is corrupt before position {}, but has all live records",
                            log.get_damage_end());
  }
  co_await scrubber.rewrite_unreadable_sectors();
  store.start_compactor();
  co_return Status();
}

Task<Status> BlockServer::Components::store_boot_records() {
  const DiskLog& log = store.get_log();
  // No block server has ever served a disk with an empty log, so it holds no file data.
  const bool is_unused = log.get_end() == 0 && log.get_initial_integrity() != proto::ReplicaState::DAMAGED;
  co_await shards.finish_recovery();
  co_await store.wait_for_space();
  if (is_unused) shards.store_header(0);
  if (is_first_boot) access.store_fence_table();
  host.start_boots();
  co_await store.flush();
  co_return Status();
}

void BlockServer::Components::start_services(rpc::RpcServer& server) {
  const auto is_caught_up = [this] { return host.is_caught_up(); };
  rpc_server = &server;
  server.set_history(&access.get_fence_table().stamp);
  evictor.emplace(environment, disk, store);
  host.start_services(server);
  data_service.emplace(environment, server, disk, layout, store, access, shards);
  shard_service.emplace(environment, server, store, access, shards, is_caught_up);
  peer_service.emplace(environment, server, store, replicas);
  salvage_service.emplace(environment, server, store, access, replicas);
  versioned_service.emplace(environment, server, store, access, replicas);
  admin_service.emplace(environment, server, disk, store, scrubber, replicas, boot_id, is_caught_up);
}

// A disk that is out of service gets no requests, which could show that it has recovered.
Task<> BlockServer::Components::run_disk_probes() {
  while (true) {
    co_await environment.runtime.sleep_for(kDiskProbeInterval);
    disk.start_latency_window();
    if (!(co_await disk.read(DiskLayout::kSuperblockOffset, kSectorSize)).ok()) co_return;
    if (disk.get_latency() >= kSlowDiskLatency && !(co_await store.get_log().write_anchors(0)).ok())
      co_return;
    co_await scrubber.rewrite_unreadable_sectors();
  }
}

Task<> BlockServer::Components::find_page_sectors(std::function<Task<Result<SectorUsage>>()> read_usage) {
  co_await run_unused_sector_scans(environment, disk, layout, store, read_usage);
  if (shard_service) co_await run_dead_row_trims(environment, store, shards, *shard_service, read_usage);
}

void BlockServer::Components::handle_lost_entry(const StoreKey& key, const proto::StoreEntry& entry) {
  if (ShardTable::owns_key(key)) return shards.store_entry(key);
  if (!is_state_loaded) return;
  if (key == AccessControl::kFenceTableKey) {
    access.store_fence_table();
  } else if (key == ReplicaHost::kDiskTableKey) {
    host.store_table();
  } else if (key.replica_set == MetadataStore::kLocalSet) {
    replicas.at(key.index).store_state();
  } else if (replicas.contains(key.replica_set)) {
    replicas.at(key.replica_set).record_lost_entry(entry);
  }
}

Task<Result<std::unique_ptr<BlockServer>>> BlockServer::load(Environment environment, Disk& disk,
                                                             DiskId disk_id) {
  CO_ASSIGN_OR_RETURN(const DiskIdentity identity, co_await load_superblock(environment, disk, disk_id));
  auto components = std::make_unique<Components>(environment, disk, identity, disk_id);
  CO_RETURN_IF_ERROR(co_await components->recover(identity.cluster_id));
  co_return std::unique_ptr<BlockServer>(new BlockServer(std::move(components)));
}

Task<Status> BlockServer::start(rpc::RpcServer& server, bool is_outdated) {
  if (is_outdated && GYREFS_GUARD(outdated_replicas)) {
    for (auto& [replica_set, replica] : components_->replicas) replica.record_rollback();
  }
  CO_RETURN_IF_ERROR(co_await run_until_first(components_->environment.runtime,
                                              components_->store_boot_records(), wait_for_failure()));
  components_->start_services(server);
  co_return Status();
}

Task<Result<std::unique_ptr<BlockServer>>> BlockServer::open(Environment environment, rpc::RpcServer& server,
                                                             Disk& disk, DiskId disk_id) {
  CO_ASSIGN_OR_RETURN(std::unique_ptr<BlockServer> block_server, co_await load(environment, disk, disk_id));
  CO_RETURN_IF_ERROR(co_await block_server->start(server, /*is_outdated=*/false));
  co_return std::move(block_server);
}

BlockServer::BlockServer(std::unique_ptr<Components> components) : components_(std::move(components)) {}

BlockServer::~BlockServer() = default;

Task<> BlockServer::apply_fence_table(FenceTable table) {
  return components_->access.apply_fence_table(std::move(table));
}

Epoch BlockServer::get_fence_epoch() const { return components_->access.get_fence_epoch(); }

const DiskStamp& BlockServer::get_stamp() const { return components_->access.get_durable_stamp(); }

Task<> BlockServer::store_outdated_verdict() { return components_->access.store_outdated_verdict(); }

bool BlockServer::has_outdated_verdict() const { return components_->access.has_outdated_verdict(); }

void BlockServer::extend_lease(TimePoint deadline) { components_->access.extend_lease(deadline); }

void BlockServer::start_disk_probes() { components_->tasks.spawn(components_->run_disk_probes()); }

void BlockServer::start_unused_sector_scans(std::function<Task<Result<SectorUsage>>()> read_usage) {
  components_->tasks.spawn(components_->find_page_sectors(std::move(read_usage)));
}

Duration BlockServer::get_disk_latency() const { return components_->disk.get_latency(); }

bool BlockServer::has_pending_writes() const { return components_->access.has_foreground_writes(); }

TransferRates BlockServer::measure_transfer_rates() {
  return components_->data_service->measure_transfer_rates();
}

uint64_t BlockServer::get_write_counter() const { return components_->store.get_log().get_write_counter(); }

uint64_t BlockServer::get_boot_id() const { return components_->boot_id; }

bool BlockServer::is_first_boot() const { return components_->is_first_boot; }

bool BlockServer::is_caught_up() const { return components_->host.is_caught_up(); }

void BlockServer::adopt_disk_table() { components_->host.notify_table_change(); }

bool BlockServer::has_lease() const { return components_->access.has_lease(); }

bool BlockServer::has_had_lease() const { return components_->access.has_had_lease(); }

Duration BlockServer::get_remaining_lease_time() const {
  return components_->access.get_remaining_lease_time();
}

Task<Status> BlockServer::wait_for_failure() { return components_->disk.wait_for_failure(); }

}  // namespace gyrefs::block
