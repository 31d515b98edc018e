#include "block/disk_table_codec.h"

#include <fmt/format.h>

#include <limits>

namespace gyrefs::block {
namespace {

Result<PlacementGroup> decode_group(const proto::ClusterPlacementGroup& message, size_t disk_count) {
  PlacementGroup group;
  bool is_valid = !message.disks().empty() && message.disks_size() == message.terms_size();
  for (int slot = 0; is_valid && slot < message.disks_size(); ++slot) {
    group.slots.push_back({message.disks(slot), message.terms(slot)});
    is_valid = message.disks(slot) < disk_count;
  }
  if (message.has_move()) {
    const auto& move = message.move();
    group.move = {move.slot(), move.source(), move.target(), move.is_switched()};
    is_valid &= move.slot() < group.slots.size() && std::max(move.source(), move.target()) < disk_count;
  }
  if (is_valid) return group;
  return make_error(
      EINVAL,
      fmt::format("a placement group names a slot or one of {} disks that does not exist", disk_count));
}

}  // namespace

proto::ClusterDiskEntry encode_disk_entry(const DiskEntry& entry) {
  proto::ClusterDiskEntry message;
  message.set_name(entry.name);
  message.set_host(entry.address.host);
  message.set_port(entry.address.port);
  message.set_failure_group(entry.failure_group);
  message.set_size(entry.size);
  message.set_is_data_only(entry.is_data_only);
  message.set_is_added(entry.is_added);
  message.set_phase(static_cast<uint32_t>(entry.phase));
  return message;
}

proto::ClusterDiskTable encode_disk_table(const DiskTable& table) {
  proto::ClusterDiskTable message;
  message.set_epoch(table.epoch);
  message.set_address_generation(table.address_generation);
  message.set_instance_id(table.instance_id);
  for (const DiskEntry& entry : table.entries) *message.add_entries() = encode_disk_entry(entry);
  for (const PlacementGroup& group : table.groups) {
    proto::ClusterPlacementGroup& encoded_group = *message.add_groups();
    for (const ReplicaSlot& slot : group.slots) {
      encoded_group.add_disks(slot.disk);
      encoded_group.add_terms(slot.term);
    }
    if (!group.move) continue;
    proto::ClusterPlacementGroup::Move& move = *encoded_group.mutable_move();
    move.set_slot(group.move->slot);
    move.set_source(group.move->source);
    move.set_target(group.move->target);
    move.set_is_switched(group.move->is_switched);
  }
  return message;
}

Result<DiskEntry> decode_disk_entry(const proto::ClusterDiskEntry& message) {
  if (message.name().size() + message.host().size() + message.failure_group().size() > kMaxDiskLabelLength) {
    return make_error(EINVAL,
                      fmt::format("the name, host and failure_group of a disk exceed {} bytes in total",
                                  kMaxDiskLabelLength));
  }
  if (message.phase() > static_cast<uint32_t>(DiskPhase::kRemoved) ||
      message.port() > std::numeric_limits<uint16_t>::max()) {
    return make_error(
        EINVAL, fmt::format("disk phase {} or port {} is out of range", message.phase(), message.port()));
  }
  return DiskEntry{message.name(),          Address{message.host(), static_cast<uint16_t>(message.port())},
                   message.failure_group(), message.size(),
                   message.is_data_only(),  static_cast<DiskPhase>(message.phase()),
                   message.is_added()};
}

Result<DiskTable> decode_disk_table(const proto::ClusterDiskTable& message) {
  DiskTable table{message.epoch(), message.address_generation(), {}, {}, message.instance_id()};
  for (const proto::ClusterDiskEntry& entry : message.entries()) {
    ASSIGN_OR_RETURN(table.entries.emplace_back(), decode_disk_entry(entry));
  }
  for (const proto::ClusterPlacementGroup& group : message.groups()) {
    ASSIGN_OR_RETURN(table.groups.emplace_back(), decode_group(group, table.entries.size()));
  }
  return table;
}

}  // namespace gyrefs::block
