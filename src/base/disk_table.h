#pragma once

#include <algorithm>
#include <optional>

#include "base/config.h"
#include "base/result.h"
#include "base/term_history.h"

namespace gyrefs::inline base {

// Includes removed disks, whose ids are never reused.
constexpr size_t kMaxDiskCount = 2048;
// Upper bound of the bytes in the name, host and failure group of a disk together.
constexpr size_t kMaxDiskLabelLength = 192;

enum class DiskPhase : uint8_t {
  kActive,
  // It receives no new shards, and its shards and replicas move to other disks.
  kDraining,
  // No region or placement group uses it. Final.
  kRemoved,
};

struct DiskEntry {
  std::string name;
  // Without a port if no process may serve the disk: after its removal, and between two addresses.
  Address address;
  std::string failure_group;
  uint64_t size = 0;
  bool is_data_only = false;
  DiskPhase phase = DiskPhase::kActive;
  bool is_added = false;

  bool is_initial() const { return !is_data_only && !is_added; }
  bool has_address() const { return address.port != 0; }
  bool operator==(const DiskEntry&) const = default;
};

DiskEntry make_disk_entry(const BlockServerConfig& server);

struct ReplicaSlot {
  DiskId disk = 0;
  // Counts the moves of the slot.
  uint32_t term = 0;

  bool operator==(const ReplicaSlot&) const = default;
};

struct ReplicaMove {
  uint32_t slot = 0;
  DiskId source = 0;
  DiskId target = 0;
  // Until then the source has the slot, and the target only copies.
  bool is_switched = false;

  bool operator==(const ReplicaMove&) const = default;
};

// The disks of one replica set.
struct PlacementGroup {
  // 2f + 1, in distinct failure groups.
  std::vector<ReplicaSlot> slots;
  std::optional<ReplicaMove> move;

  std::optional<uint32_t> find_slot(DiskId disk) const;
  // Includes both disks of the move.
  bool has_disk(DiskId disk) const;
  bool operator==(const PlacementGroup&) const = default;
};

// The disks of a cluster, as the cluster record lists them.
struct DiskTable {
  // The epoch of the last change.
  Epoch epoch = 0;
  // The highest Config::address_generation that has been applied.
  uint32_t address_generation = 0;
  // Indexed by DiskId.
  std::vector<DiskEntry> entries;
  // Indexed by replica set. Empty, until a leader has committed them, for those of the configuration.
  std::vector<PlacementGroup> groups;
  // Distinguishes the clusters that formats under one name have created, whose epochs are not comparable. The
  // first leader chooses it at random. 0 if that leader predates this field.
  uint64_t instance_id = 0;

  size_t count_replicas(DiskId disk) const;
  // Ignores removed disks.
  std::optional<DiskId> find_disk(std::string_view name) const;
  size_t count_active_disks() const;
  // Fills an empty table from `config`, or takes its addresses if it has a higher address_generation.
  // Returns true if either applies.
  bool apply_config(const Config& config);

  bool operator==(const DiskTable&) const = default;
};

// Of the foreground requests to a data area, in bytes per second.
struct TransferRates {
  uint64_t write_rate = 0;
  uint64_t read_rate = 0;
};

// What a block server has measured since its previous lease renewal.
struct ServerLoad {
  // Of its machine, from 0 to 1.
  double cpu_utilization = 0;
  TransferRates rates;
};

// The newest committed DiskTable that one process has seen, the disks that are out of service, and their
// loads.
class DiskDirectory {
 public:
  // Has no entries until the process has heard from a cluster manager.
  const DiskTable& get_table() const { return table_; }
  // The DiskTable::instance_id of this process's cluster, once that is known.
  std::optional<uint64_t> get_instance_id() const { return instance_id_; }
  // Takes `instance_id` if none is known. Fails with EXDEV if another one is.
  Status adopt_instance_id(uint64_t instance_id);
  // Drops the table of another instance. A block server never changes its instance.
  void set_instance_id(uint64_t instance_id);
  // That of the newest view whose table the process has adopted. Empty on a block server.
  const TermHistory& get_history() const { return history_; }
  void set_history(const TermHistory& history) { history_ = history; }
  // Also drops the history.
  void drop_table();
  // For the table of a leader. Ignores one of the same instance that is not newer.
  void adopt_table(const DiskTable& table) {
    set_instance_id(table.instance_id);
    if (table.epoch > table_.epoch) table_ = committed_table_ = table;
  }
  // The same for a table that a block server has stored, which may precede the address_generation of
  // `config`. get_table then has the addresses of `config`. Ignores a table of another instance.
  void adopt_stored_table(const DiskTable& table, const Config& config) {
    if (table.epoch == 0 || !adopt_instance_id(table.instance_id).ok()) return;
    adopt_table(table);
    if (!table_.entries.empty()) table_.apply_config(config);
  }
  // Returns the table without those addresses. Only this one may be stored, or sent to another process.
  const DiskTable& get_committed_table() const { return committed_table_; }
  // False for every disk in a process that holds no lease.
  bool is_unavailable(DiskId disk) const { return std::ranges::count(unavailable_disks_, disk) > 0; }
  void set_unavailable_disks(std::vector<DiskId> disks) { unavailable_disks_ = std::move(disks); }
  // Only the leader's process receives the loads.
  ServerLoad get_load(DiskId disk) const { return disk < loads_.size() ? loads_[disk] : ServerLoad(); }
  void set_load(DiskId disk, ServerLoad load) {
    if (disk >= loads_.size()) loads_.resize(disk + 1);
    loads_[disk] = load;
  }

 private:
  std::optional<uint64_t> instance_id_;
  TermHistory history_;
  DiskTable table_;
  DiskTable committed_table_;
  std::vector<DiskId> unavailable_disks_;
  std::vector<ServerLoad> loads_;
};

}  // namespace gyrefs::inline base
