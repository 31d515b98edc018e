#include "space/server/space_manager.h"

#include "space/repair/repair_service.h"
#include "space/server/reservation_service.h"
#include "space/server/shard_confirmer.h"

namespace gyrefs::space {

struct SpaceManager::Components {
  Components(const Environment& parent, cluster::Membership& leader, rpc::RpcServer& server,
             std::unique_ptr<RegionTable> region_table)
      : tasks(parent.tasks),
        environment(parent.with_tasks(tasks)),
        membership(leader),
        table(std::move(region_table)),
        placement(environment.config, membership.get_view(), *table),
        disk_watcher(environment, membership),
        confirmer(environment, membership, *table),
        widener(environment, membership, *table, placement),
        reservations(environment, membership, server, *table, placement, widener),
        repairs(environment, membership, server, *table, placement, disk_watcher),
        service(environment, server) {
    service.add_method(this, &Components::handle_lookup);
    service.add_method(this, &Components::handle_status);
  }
  ~Components() { tasks.cancel(); }

  Task<Result<proto::SpaceLookupReply>> handle_lookup(const proto::SpaceLookupRequest& request,
                                                      rpc::CallContext& /*context*/) {
    proto::SpaceLookupReply reply;
    bool has_dead_extent = false;
    for (const proto::SpaceExtent& extent : request.extents()) {
      proto::SpaceLookupResult& result = *reply.add_results();
      const Region* region = table->find_region(extent.region());
      if (region != nullptr && region->live_bytes.contains(get_byte_range(decode_extent(extent)))) {
        *result.mutable_layout() = encode_layout(region->layout);
      } else {
        has_dead_extent = true;
      }
    }
    // A layout need not be durable, because the reader verifies each sector.
    if (has_dead_extent) CO_RETURN_IF_ERROR(co_await table->commit());
    co_await membership.wait_for_lease();
    co_return reply;
  }

  Task<Result<proto::SpaceStatusReply>> handle_status(const proto::SpaceStatusRequest& /*request*/,
                                                      rpc::CallContext& /*context*/) {
    const proto::SpaceStatusReply status = make_status();
    CO_RETURN_IF_ERROR(co_await table->commit());
    co_return status;
  }

  proto::SpaceStatusReply make_status() {
    proto::SpaceStatusReply status;
    for (DiskId disk = 0; disk < membership.get_view().disks.size(); ++disk) {
      const DiskSpace& space = table->get_disk_space(disk);
      proto::SpaceDiskStatus& disk_status = *status.add_disks();
      disk_status.set_is_up(membership.get_view().disks[disk].is_up());
      disk_status.set_capacity_bytes(space.get_sector_count() * kSectorSize);
      disk_status.set_used_bytes((space.get_sector_count() - space.get_unoccupied_count()) * kSectorSize);
    }
    *status.mutable_usage() = reservations.compute_usage();
    status.set_region_count(table->get_regions().size());
    status.set_open_region_count(table->get_open_regions().size());
    for (const Quarantine& quarantine : table->get_quarantines()) {
      status.set_quarantined_bytes(status.quarantined_bytes() +
                                   quarantine.sectors.get_length() * kSectorSize);
    }
    status.set_widened_region_count(widener.get_widened_count());
    status.set_confirmed_shard_count(confirmer.get_confirmed_count());
    repairs.fill_status(status);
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
    }
    gauges.add("capacity_bytes", status.usage().total_bytes());
    gauges.add("free_bytes", status.usage().free_bytes());
    gauges.add("degraded_regions", status.degraded_region_count());
    gauges.add("repair_backlog_bytes", status.repair_backlog_bytes());
    gauges.add("lost_bytes", status.lost_bytes());
  }

  TaskGroup tasks;
  Environment environment;
  cluster::Membership& membership;
  std::unique_ptr<RegionTable> table;
  RegionPlacement placement;
  DiskWatcher disk_watcher;
  ShardConfirmer confirmer;
  RegionWidener widener;
  ReservationService reservations;
  RepairService repairs;
  GaugeRegistration gauge_registration =
      environment.metrics.register_gauges(std::bind_front(&Components::collect_gauges, this));
  rpc::RpcService service;
};

Task<Result<std::unique_ptr<SpaceManager>>> SpaceManager::open(Environment environment,
                                                               cluster::Membership& membership,
                                                               rpc::RpcServer& server,
                                                               storage::ObjectStore& objects) {
  CO_ASSIGN_OR_RETURN(auto table, co_await RegionTable::open(environment, membership, objects));
  co_return std::unique_ptr<SpaceManager>(
      new SpaceManager(std::make_unique<Components>(environment, membership, server, std::move(table))));
}

SpaceManager::SpaceManager(std::unique_ptr<Components> components) : components_(std::move(components)) {}

SpaceManager::~SpaceManager() = default;

}  // namespace gyrefs::space
