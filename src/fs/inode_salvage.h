#pragma once

#include <map>
#include <optional>
#include <vector>

#include "fs/inode_format.h"
#include "fs/mapping.h"
#include "storage/lost_keys.h"

namespace gyrefs::fs {

// The changes that make one inode consistent in itself.
struct SalvagePlan {
  proto::Inode record;
  // A value of nullopt erases the key.
  std::map<std::string, std::optional<std::string>> changed_entries;
  // The inconsistencies that the changes remove. Lost keys are not listed.
  std::vector<std::string> problems;
  // The file ranges that the changes mark as lost.
  std::vector<Range> lost_ranges;
  // Of a directory, after the changes.
  std::vector<proto::DirectoryRecord> directory_entries;
  bool has_lost_senders = false;
  // The state of the inode in the existing snapshots is not reliable.
  bool has_lost_snapshot_entries = false;
};

// Derives a SalvagePlan from the readable entries of an inode. The plan never turns lost bytes into a hole:
// they become a lost range, or the whole inode becomes damaged if its size or its mappings are not reliable.
class SalvagePlanner {
 public:
  // `record` is nullopt if the header is lost or malformed.
  SalvagePlanner(InodeId id, std::optional<proto::Inode> record, storage::LostKeys lost_keys);

  // Called in key order.
  void add_entry(const std::string& key, const std::string& value);
  SalvagePlan finish_plan() &&;

 private:
  void add_mapping(const std::string& key, const std::string& value);
  void add_preallocation(const std::string& key, const std::string& value);
  // Marks `gap`, which has no mapping, as lost if a lost key could have mapped a part of it.
  void check_gap(Range gap);
  void add_directory_entry(const std::string& key, const std::string& value);
  void merge_directory_indexes();
  void erase_entry(const std::string& key, std::string problem);
  bool has_lost_key(std::string_view first_key, std::string_view last_key) const;
  bool has_lost_key(KeyPrefix prefix) const;

  InodeId id_;
  storage::LostKeys lost_keys_;
  SalvagePlan plan_;
  uint64_t mapped_end_ = 0;
  uint64_t mapped_bytes_ = 0;
  uint64_t preallocated_end_ = 0;
  uint64_t touched_block_count_ = 0;
  uint64_t lost_bytes_ = 0;
  uint64_t preallocated_bytes_ = 0;
  bool has_versions_ = false;
  // The two indexes of a directory. Each record has its name.
  std::map<std::string, proto::DirectoryRecord> entry_by_name_;
  std::map<uint64_t, proto::DirectoryRecord> entry_by_cookie_;
};

// Returns a mapping whose reads fail with EIO.
Mapping make_lost_mapping(Range range);
bool is_lost(const Mapping& mapping);
// Returns the contribution of `mapping` to the lost_bytes of `record`.
uint64_t count_lost_bytes(const proto::Inode& record, const Mapping& mapping);

// Returns the record that replaces a lost one. `type` is S_IFREG or S_IFDIR.
proto::Inode make_placeholder_record(uint32_t type);

}  // namespace gyrefs::fs
