#include "space/server/space_manager.h"

#include "cluster/damage_reporting.h"
#include "runtime/backoff.h"
#include "space/server/lookup_service.h"
#include "space/server/page_quota_granter.h"
#include "space/server/read_latency_service.h"
#include "space/server/reclamation_service.h"
#include "space/server/reservation_service.h"
#include "space/server/shard_confirmer.h"
#include "space/server/table_salvage.h"

namespace gyrefs::space {

struct SpaceManager::Components {
  Components(const Environment& parent, cluster::Membership& leader, rpc::RpcServer& server,
             std::unique_ptr<RegionTable> region_table)
      : tasks(parent.tasks),
        environment(parent.with_tasks(tasks)),
        membership(leader),
        table(std::move(region_table)),
        topology(environment.config, membership.get_view()),
        ledger(environment, membership.get_view(), topology, *table),
        loads(environment, membership.get_view(), *table),
        placement(environment.config, membership.get_view(), topology, *table, ledger, loads),
        disk_watcher(environment, membership),
        confirmer(environment, membership, *table),
        page_quotas(environment, membership, ledger),
        allocator(environment, membership, *table),
        mover(environment, membership, server, topology, *table, ledger, placement, allocator, disk_watcher),
        usage(environment, membership, server, *table, ledger, loads, placement),
        reservations(environment, membership, server, topology, *table, ledger, placement, loads, allocator,
                     mover),
        releases(environment, membership, server, *table, usage),
        reclamation(environment, membership, server, topology, *table, ledger, usage, reservations, releases,
                    mover),
        lookups(environment, membership, server, *table),
        read_latencies(environment, membership.get_view(), server),
        service(environment, server) {
    service.add_method(this, &Components::handle_status);
    service.add_method(this, &Components::handle_salvage);
  }
  ~Components() { tasks.cancel(); }

  Task<Result<proto::SpaceStatusReply>> handle_status(const proto::SpaceStatusRequest& /*request*/,
                                                      rpc::CallContext& /*context*/) {
    co_await ledger.wait_until_complete();
    const proto::SpaceStatusReply status = make_status();
    CO_RETURN_IF_ERROR(co_await table->commit());
    co_return status;
  }

  // The reply comes first, because the salvage destroys this service.
  Task<Result<proto::SpaceEmptyReply>> handle_salvage(const proto::SpaceSalvageRequest& /*request*/,
                                                      rpc::CallContext& /*context*/) {
    table->record_damage(make_error(EIO, "fsck has found inconsistent entries")).IgnoreError();
    co_return proto::SpaceEmptyReply();
  }

  proto::SpaceStatusReply make_status() {
    proto::SpaceStatusReply status;
    for (DiskId disk = 0; disk < membership.get_view().disks.size(); ++disk) {
      proto::SpaceDiskStatus& disk_status = *status.add_disks();
      disk_status.set_is_up(membership.get_view().disks[disk].is_up());
      disk_status.set_capacity_bytes(ledger.get_data_area_sectors(disk) * kSectorSize);
      disk_status.set_used_bytes(table->get_disk_totals(disk).sector_count * kSectorSize);
    }
    *status.mutable_usage() = usage.compute_usage();
    status.set_preallocated_bytes(table->get_totals().preallocated_bytes);
    status.set_recoverable_bytes(ledger.count_recoverable_bytes());
    status.set_region_count(table->get_totals().region_count);
    status.set_open_region_count(table->get_open_regions().size());
    status.set_lost_bytes(table->get_totals().lost_bytes);
    status.set_table_change_count(table->get_change_count());
    status.set_confirmed_shard_count(confirmer.get_confirmed_count());
    mover.fill_status(status);
    return status;
  }

  void collect_gauges(GaugeList& gauges) {
    if (!membership.has_lease()) return;
    const proto::SpaceStatusReply status = make_status();
    for (DiskId disk = 0; const proto::SpaceDiskStatus& disk_status : status.disks()) {
      const cluster::DiskState& state = membership.get_view().disks[disk];
      const DiskEntry& entry = membership.get_view().disk_table.entries[disk++];
      if (entry.phase == DiskPhase::kRemoved) continue;
      const std::map<std::string, std::string> labels{{"disk", entry.name}};
      gauges.add("disk_up", disk_status.is_up(), labels);
      for (size_t health = 0; health < kDiskHealthNames.size(); ++health) {
        gauges.add("disk_state", health == static_cast<size_t>(state.health),
                   {{"disk", entry.name}, {"state", kDiskHealthNames[health]}});
      }
      gauges.add("disk_needs_rebuild", state.needs_rebuild, labels);
      gauges.add("disk_capacity_bytes", disk_status.capacity_bytes(), labels);
      gauges.add("disk_used_bytes", disk_status.used_bytes(), labels);
      loads.collect_gauges(disk - 1, labels, gauges);
    }
    gauges.add("capacity_bytes", status.usage().total_bytes());
    gauges.add("free_bytes", status.usage().free_bytes());
    gauges.add("degraded_regions", status.degraded_region_count());
    gauges.add("repair_backlog_bytes", status.repair_backlog_bytes());
    gauges.add("repair_remaining_seconds", status.repair_remaining_seconds());
    gauges.add("rebalance_backlog_bytes", status.rebalance_backlog_bytes());
    gauges.add("rebalance_remaining_seconds", status.rebalance_remaining_seconds());
    gauges.add("compaction_regions", status.compaction_region_count());
    gauges.add("lost_bytes", status.lost_bytes());
  }

  TaskGroup tasks;
  Environment environment;
  cluster::Membership& membership;
  std::unique_ptr<RegionTable> table;
  DiskTopology topology;
  SpaceLedger ledger;
  LoadMonitor loads;
  RegionPlacement placement;
  DiskWatcher disk_watcher;
  ShardConfirmer confirmer;
  PageQuotaGranter page_quotas;
  ShardAllocator allocator;
  DataMover mover;
  UsageService usage;
  ReservationService reservations;
  ReleaseService releases;
  ReclamationService reclamation;
  LookupService lookups;
  ReadLatencyService read_latencies;
  GaugeRegistration gauge_registration =
      environment.metrics.register_gauges(std::bind_front(&Components::collect_gauges, this));
  rpc::RpcService service;
};

Task<Result<std::unique_ptr<SpaceManager>>> SpaceManager::open(Environment environment,
                                                               cluster::Membership& membership,
                                                               rpc::RpcServer& server,
                                                               storage::ObjectStore& objects) {
  CO_ASSIGN_OR_RETURN(storage::Object* const object, co_await objects.open(kRegionTableObject));
  std::unique_ptr<SpaceManager> manager(new SpaceManager(environment, membership, server, objects, *object));
  if (needs_salvage(*object) || !(co_await manager->start_components()).ok()) {
    CO_RETURN_IF_ERROR(co_await manager->restart_after_salvage());
  }
  manager->tasks_.spawn(manager->salvage_on_damage());
  co_return manager;
}

SpaceManager::SpaceManager(const Environment& environment, cluster::Membership& membership,
                           rpc::RpcServer& server, storage::ObjectStore& objects, storage::Object& object)
    : environment_(environment),
      membership_(membership),
      server_(server),
      objects_(objects),
      object_(object),
      tasks_(environment.tasks) {}

Task<Status> SpaceManager::start_components() {
  CO_ASSIGN_OR_RETURN(auto table, co_await RegionTable::open(environment_, membership_, objects_, object_));
  components_ = std::make_unique<Components>(environment_, membership_, server_, std::move(table));
  co_return Status();
}

Task<Status> SpaceManager::restart_after_salvage() {
  components_.reset();
  environment_.logger.error("the region table is rebuilt from its readable entries");
  const cluster::DamageReport damage{.damaged_objects = {kRegionTableObject}};
  co_await cluster::update_damage_report(environment_.runtime, membership_, damage);
  CO_RETURN_IF_ERROR(co_await salvage_region_table(environment_, membership_, objects_, object_));
  co_return co_await start_components();
}

Task<> SpaceManager::salvage_on_damage() {
  for (;;) {
    co_await components_->table->wait_for_damage();
    for (Backoff backoff(environment_.runtime, kSlowRetry);; co_await backoff.wait_for_retry()) {
      const Status status = co_await restart_after_salvage();
      if (status.ok()) break;
      environment_.logger.error("cannot salvage the region table: {}", status.ToString());
    }
  }
}

SpaceManager::~SpaceManager() = default;

bool SpaceManager::is_disk_rebuilt(DiskId disk, uint64_t previous_boot_id) const {
  const std::vector<cluster::DiskState>& disks = membership_.get_view().disks;
  return components_ == nullptr || disk >= disks.size() ||
         (disks[disk].boot_id != previous_boot_id &&
          components_->table->get_unverified_totals(disk).sector_count == 0);
}

bool SpaceManager::is_disk_unused(DiskId disk) const {
  return components_ != nullptr && membership_.get_view().damage.is_empty() &&
         components_->table->get_disk_totals(disk).sector_count == 0;
}

}  // namespace gyrefs::space
