#include "block/server/replica_host.h"

#include "block/disk_peer.h"
#include "block/disk_table_codec.h"

namespace gyrefs::block {
namespace {

// True if `new_groups` result from `groups` by splits and the ends of their moves. Any other table may be
// from a manager that has outlived a format, and would discard live replicas.
bool is_split_of(const std::vector<PlacementGroup>& new_groups, const std::vector<PlacementGroup>& groups) {
  for (size_t index = 0; index < new_groups.size(); ++index) {
    const PlacementGroup& group = groups[index % groups.size()];
    const auto is_successor = [&](const ReplicaSlot& new_slot, const ReplicaSlot& slot) {
      const bool is_moving = group.move && group.slots[group.move->slot] == slot;
      return is_moving ? group.has_disk(new_slot.disk) : new_slot == slot;
    };
    if (!std::ranges::equal(new_groups[index].slots, group.slots, is_successor)) return false;
  }
  return new_groups.size() > groups.size();
}

}  // namespace

const StoreKey ReplicaHost::kDiskTableKey = StoreKey::make(MetadataStore::kLocalSet, 0, 2, 0);

ReplicaHost::ReplicaHost(const Environment& environment, rpc::RpcClient& rpc, MonitoredDisk& disk,
                         MetadataStore& store, size_t config_index)
    : environment_(environment),
      rpc_(rpc),
      disk_(disk),
      store_(store),
      config_index_(config_index),
      placement_(environment.config),
      tasks_(environment.tasks) {}

Replica& ReplicaHost::get_replica(ReplicaSetId replica_set) {
  return replicas_.try_emplace(replica_set, environment_, store_, replica_set).first->second;
}

std::optional<DiskId> ReplicaHost::find_own_disk() const {
  const BlockServerConfig& server = environment_.config.block_servers[config_index_];
  return server.is_initial() ? std::optional<DiskId>(config_index_) : table_.find_disk(server.name);
}

bool ReplicaHost::is_initial_table(const DiskTable& table) const {
  const auto is_unchanged = [](const DiskEntry& entry, const BlockServerConfig& server) {
    return entry.is_initial() && entry.phase == DiskPhase::kActive && server.name == entry.name &&
           server.address == entry.address;
  };
  // The id of an initial disk is its index in the configuration.
  return placement_.is_initial(table) &&
         std::ranges::mismatch(table.entries, environment_.config.block_servers, is_unchanged).in1 ==
             table.entries.end();
}

Task<> ReplicaHost::load_replicas(uint64_t cluster_id) {
  const std::optional<proto::StoreEntry> entry = co_await store_.read(kDiskTableKey);
  if (proto::ClusterDiskTable message; entry && message.ParseFromString(entry->value())) {
    table_ = decode_disk_table(message).value_or(DiskTable());
    environment_.disk_directory.adopt_stored_table(table_, environment_.config);
  }
  // Disk format 1 stores no slots, and a new disk no states.
  const DiskTable initial_table;
  const uint32_t initial_count = placement_.get_set_count(initial_table);
  std::map<ReplicaSetId, uint32_t> initial_slots;
  for (ReplicaSetId replica_set = 0; replica_set < initial_count; ++replica_set) {
    if (const auto slot = placement_.get_group(initial_table, replica_set).find_slot(config_index_))
      initial_slots[replica_set] = *slot;
  }
  const StoreKey first_key = Replica::get_state_key(0);
  const KeyRange state_keys{first_key.get_entry_key(), {first_key.space, first_key.owner, kInfinity}};
  for (const auto& [key, state] :
       store_.get_index().get_bucket(first_key.get_bucket_id()).get_entries(state_keys))
    initial_slots.try_emplace(key.index, 0);
  for (const auto& [replica_set, slot] : initial_slots)
    co_await get_replica(replica_set).load_state(cluster_id, slot, initial_count);
}

void ReplicaHost::start_boots() {
  assign_replicas();
  for (auto& [replica_set, replica] : replicas_) replica.start_boot();
}

void ReplicaHost::assign_replicas() {
  const uint32_t set_count = placement_.get_set_count(table_);
  for (auto& [replica_set, replica] : replicas_) {
    const uint32_t previous_count = replica.get_state().set_count();
    const bool is_unused = replica.get_state().role() == proto::ReplicaState::DROPPED &&
                           replica.get_state().peer_records().empty();
    if (previous_count >= set_count || is_unused) continue;
    std::vector<Replica*> parts;
    for (ReplicaSetId part = replica_set + previous_count; part < set_count; part += previous_count)
      parts.push_back(&get_replica(part));
    replica.split(parts, set_count);
  }
  const std::optional<DiskId> disk = find_own_disk();
  for (ReplicaSetId replica_set = 0; replica_set < set_count; ++replica_set) {
    const PlacementGroup& group = placement_.get_group(table_, replica_set);
    if (replicas_.contains(replica_set) || (disk && group.has_disk(*disk)))
      get_replica(replica_set).assign_role(group, disk, set_count);
  }
}

void ReplicaHost::start_replica_tasks() {
  if (const std::optional<DiskId> disk = find_own_disk()) set_served_disk(*server_, *disk);
  for (auto& [replica_set, replica] : replicas_)
    synchronizers_.try_emplace(replica_set, environment_, rpc_, disk_, store_, replica, config_index_);
}

void ReplicaHost::start_services(rpc::RpcServer& server) {
  server_ = &server;
  start_replica_tasks();
  service_.emplace(environment_, server);
  service_->add_method(this, &ReplicaHost::fetch_table);
  service_->add_method(this, &ReplicaHost::report_replica);
  tasks_.spawn(run_table_changes());
}

void ReplicaHost::store_table() {
  store_.write_local(kDiskTableKey, encode_disk_table(table_).SerializeAsString());
}

Task<> ReplicaHost::run_table_changes() {
  const DiskTable& table = environment_.disk_directory.get_committed_table();
  while (true) {
    while (table.epoch <= table_.epoch || (table_.groups.empty() && is_initial_table(table)))
      co_await table_changed_.wait();
    co_await store_.wait_for_space();
    table_ = table;
    // The table precedes its effects in the log, so a restart completes them.
    store_table();
    assign_replicas();
    start_replica_tasks();
  }
}

bool ReplicaHost::is_caught_up() const {
  return std::ranges::all_of(replicas_, [](const auto& entry) {
    return !entry.second.is_member() || entry.second.is_durably_caught_up();
  });
}

Task<Result<proto::FetchDiskTableReply>> ReplicaHost::fetch_table(const proto::FetchDiskTableRequest& request,
                                                                  rpc::CallContext&) {
  if (request.known_table().epoch() > environment_.disk_directory.get_table().epoch) {
    CO_ASSIGN_OR_RETURN(const DiskTable table, decode_disk_table(request.known_table()));
    if (is_split_of(table.groups, placement_.get_groups(table_))) {
      environment_.disk_directory.adopt_stored_table(table, environment_.config);
      notify_table_change();
    }
  }
  const std::vector<PlacementGroup>& groups = placement_.get_groups(table_);
  for (const auto& [replica_set, replica] : replicas_) {
    if (!replica.is_newer_than(groups[replica_set % groups.size()], groups.size())) continue;
    co_return make_error(
        ENODATA, fmt::format("replica set {} is newer than the stored disk table of epoch {}", replica_set,
                             table_.epoch));
  }
  proto::FetchDiskTableReply reply;
  if (const auto instance_id = environment_.disk_directory.get_instance_id())
    reply.set_instance_id(*instance_id);
  if (request.known_epoch() < table_.epoch) *reply.mutable_table() = encode_disk_table(table_);
  co_return reply;
}

Task<Result<proto::ReplicaStatusReply>> ReplicaHost::report_replica(
    const proto::ReplicaStatusRequest& request, rpc::CallContext&) {
  proto::ReplicaStatusReply reply;
  *reply.mutable_usage() = store_.get_usage();
  reply.set_live_bytes(store_.get_index().get_sums(request.replica_set()).stored_bytes);
  if (const auto entry = replicas_.find(request.replica_set()); entry != replicas_.end()) {
    const Replica& replica = entry->second;
    reply.set_term(replica.get_state().term());
    reply.set_is_copied(replica.is_copied());
    reply.set_is_caught_up(replica.is_durably_caught_up());
  }
  // The source may be dropped on the strength of this reply.
  co_await store_.flush();
  co_return reply;
}

}  // namespace gyrefs::block
