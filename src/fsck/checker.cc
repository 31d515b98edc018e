#include "fsck/checker.h"

#include <sys/stat.h>

#include "base/timeouts.h"
#include "cluster/damage_reporting.h"
#include "cluster/disk_changes.h"
#include "fsck/inode_checker.h"
#include "fsck/namespace_checker.h"
#include "fsck/snapshot_paths.h"
#include "fsck/usage_checker.h"
#include "proto/manager.pb.h"
#include "space/rebuild_stall_reporter.h"
#include "space/server/table_salvage.h"
#include "space/space_checker.h"
#include "space/space_client.h"
#include "space/table_checker.h"
#include "storage/page_id.h"

namespace gyrefs::fsck {
namespace {

constexpr size_t kConcurrentObjectCount = 64;
constexpr size_t kConcurrentRegionCount = 16;

void list_damaged_files(const cluster::ClusterView& view, Findings& findings) {
  const cluster::DamageReport& damage = view.damage;
  using Kind = DamagedFile::Kind;
  std::vector<DamagedFile>& files = findings.report.damaged_files;
  const std::map<InodeId, std::string> snapshot_paths = find_damaged_snapshot_paths(findings, view.snapshots);
  for (const auto& [id, path] : snapshot_paths) files.push_back({path, Kind::kLostInSnapshot});
  for (const auto& [id, inode] : findings.inodes) {
    if (inode.record.is_damaged()) {
      files.push_back({findings.get_path(id), Kind::kLostContents});
    } else if (!inode.lost_ranges.is_empty() && !fs::is_retained(inode.record)) {
      files.push_back({findings.get_path(id), Kind::kLostRanges, inode.lost_ranges.get_ranges()});
    }
    if (inode.lost_version_birth && !snapshot_paths.contains(id))
      files.push_back({findings.get_path(id), Kind::kLostInSnapshot});
    if (!damage.are_all_inodes_suspect && damage.is_suspect(id, inode.record.content_epoch()))
      files.push_back({findings.get_path(id), Kind::kSuspect});
  }
  for (const EntryReference& reference : findings.dangling_entries)
    files.push_back({findings.get_path(reference), Kind::kLostInode});
  std::ranges::sort(files, {}, [](const DamagedFile& file) { return std::tie(file.path, file.kind); });
}

class Checker {
 public:
  Checker(const fs::NodeContext& context, std::set<RegionId>& verified_regions)
      : context_(context),
        view_(context.membership.get_view()),
        space_(context, context.membership),
        verified_regions_(verified_regions) {}

  // Fails with kConflict if a member has joined or the leader has changed the region table meanwhile.
  Task<Result<Findings>> run_checks() {
    CO_RETURN_IF_ERROR(co_await wait_until_quiet());
    const Incarnation next_incarnation = view_.next_incarnation;
    auto blocks_by_object = co_await storage::list_object_blocks(context_.blocks);
    blocks_by_object.try_emplace(kRegionTableObject);
    co_await visit_concurrently(blocks_by_object, kConcurrentObjectCount, &Checker::check_object);
    check_namespace(findings_);
    inodes_.check_registry();
    co_await check_space();
    co_await check_logs();
    // The repair of an inode changes its charge.
    if (findings_.inconsistent_inodes.empty()) CO_RETURN_IF_ERROR(co_await check_usage(context_, findings_));
    const auto status = co_await space_.call<proto::SpaceStatusReply>(proto::SpaceStatusRequest());
    // A checkpoint of the table deletes pages, which then look lost. Its new pages look leaked until it has
    // written the root block.
    const bool is_table_outdated = (findings_.is_region_table_damaged || !findings_.leaked_blocks.empty()) &&
                                   status.table_change_count() != table_change_count_;
    if (view_.next_incarnation != next_incarnation || is_table_outdated ||
        get_move_progress(status) != move_progress_) {
      context_.count_event("probe_fsck_repeated");
      co_return make_error(ClusterError::kConflict);
    }
    if (!view_.damage.is_empty()) add_problems(view_.damage.list_problems());
    list_damaged_files(view_, findings_);
    for (const auto& [id, inode] : findings_.inodes) {
      findings_.report.inode_count += fs::is_retained(inode.record) ? 0 : 1;
      findings_.report.data_bytes += inode.record.allocated_bytes();
    }
    co_return std::move(findings_);
  }

 private:
  // The leader, and the number of regions that it has moved and of shards that it has confirmed.
  using MoveProgress = std::pair<Incarnation, uint64_t>;

  MoveProgress get_move_progress(const proto::SpaceStatusReply& status) const {
    return {view_.leader, status.move_count() + status.confirmed_shard_count()};
  }

  // A node that has died is a member until its lease ends, and its recovery follows.
  Task<Status> wait_until_quiet() {
    const TimePoint deadline = context_.runtime.get_time() + LeaseTiming(context_.config).base_period * 3;
    space::RebuildStallReporter stall_reporter(context_);
    for (;; co_await context_.runtime.sleep_for(50ms)) {
      bool has_other_member = false;
      for (const auto& [incarnation, member] : view_.members) {
        const bool is_active = member.state == cluster::MemberState::kActive;
        if (incarnation == context_.membership.get_incarnation() ||
            (is_active && member.role == cluster::MemberRole::kManager)) {
          continue;
        }
        if (is_active && context_.runtime.get_time() > deadline)
          co_return make_error(EBUSY,
                               fmt::format("node {} is mounted; unmount every node first", member.name));
        has_other_member = true;
      }
      const bool are_disks_up = cluster::find_failed_groups(view_).empty();
      const bool has_timed_out = context_.runtime.get_time() > deadline;
      const bool awaits_salvage = has_timed_out && !are_disks_up && view_.damage.is_region_table_damaged() &&
                                  !cluster::is_repair_running(view_);
      if (has_other_member && !awaits_salvage) continue;
      const auto reply = co_await space_.call_once<proto::SpaceStatusReply>(proto::SpaceStatusRequest());
      if (!reply.ok() && awaits_salvage) co_return make_error(EUCLEAN, space::kSalvageWaitMessage);
      if (!reply.ok() || has_other_member) continue;
      const proto::SpaceStatusReply& status = *reply;
      move_progress_ = get_move_progress(status);
      table_change_count_ = status.table_change_count();
      // Repair is awaited only if it can finish.
      if (are_disks_up ? status.degraded_region_count() > 0 && status.lost_bytes() == 0 : !has_timed_out) {
        if (are_disks_up) stall_reporter.record_backlog(status.repair_backlog_bytes());
        continue;
      }
      if (!std::ranges::all_of(view_.snapshots.entries, &cluster::Snapshot::is_ready)) continue;
      if (are_disks_up && co_await is_moving_shards()) continue;
      if ((co_await space_.call_once<proto::QuiesceReply>(proto::QuiesceRequest())).ok()) co_return Status();
    }
  }

  Task<bool> is_moving_shards() {
    for (DiskId disk = 0; disk < view_.disk_table.entries.size(); ++disk) {
      if (view_.disk_table.entries[disk].phase != DiskPhase::kDraining) continue;
      proto::SpaceInspectDiskRequest request;
      request.set_disk(disk);
      const auto reply = co_await space_.call<proto::SpaceInspectDiskReply>(request);
      if (reply.used_bytes() > reply.unmovable_bytes() + reply.unrecoverable_bytes()) co_return true;
    }
    co_return false;
  }

  template <typename Map, typename Visit>
  Task<> visit_concurrently(const Map& map, size_t task_count, Visit visit) {
    auto next = map.begin();
    const auto visit_remaining = [&]() -> Task<> {
      while (next != map.end()) {
        const auto& [key, value] = *next++;
        co_await (this->*visit)(key, value);
      }
    };
    TaskGroup tasks(context_.runtime);
    for (size_t index = 0; index < task_count; ++index) tasks.spawn(visit_remaining());
    co_await tasks.join();
  }

  Task<> check_object(ObjectId id, const std::vector<block::BlockKey>& keys) {
    const storage::ObjectInspection object =
        co_await storage::inspect_object(context_.runtime, context_.blocks, id);
    add_problems(object.errors);
    for (const block::BlockKey& key : keys) {
      const Range page{key.index, key.index + 1};
      if (key.index == storage::kRootBlock || object.reachable_pages.contains(page) ||
          object.garbage_pages.contains(page))
        continue;
      co_await check_absent(key, "page of object", id);
    }
    if (id == kRegionTableObject) co_return load_region_table(object);
    if (id == kCatalogObject) {
      findings_.is_catalog_damaged = !object.errors.empty();
      co_return;
    }
    if (object.exists || !object.lost_keys.empty()) inodes_.add_inode(id, object);
  }

  void load_region_table(const storage::ObjectInspection& object) {
    auto table = space::parse_region_table(view_.disk_table, object.header, object.entries);
    findings_.is_region_table_damaged = !table.ok() || !object.lost_keys.empty();
    if (findings_.is_region_table_damaged) {
      findings_.report.problems.emplace_back(table.ok() ? "the region table has lost entries"
                                                        : table.status().message());
    } else {
      table_ = *std::move(table);
      const std::vector<std::string> problems = space::check_table_consistency(table_);
      add_problems(problems);
      findings_.is_region_table_damaged = !problems.empty();
    }
  }

  Task<> check_absent(block::BlockKey key, std::string_view description, uint64_t owner) {
    if (!(co_await context_.blocks.read(key)).value) co_return;
    RangeSet& indexes = findings_.leaked_blocks[{key.space, key.owner}];
    if (indexes.is_empty())
      findings_.report.problems.push_back(
          fmt::format("block {} is a leaked {} {}", key.index, description, owner));
    indexes.insert({key.index, key.index + 1});
  }

  Task<> check_logs() {
    for (const block::KeySpace ring : {block::KeySpace::kWriteLog, block::KeySpace::kMetadataLog}) {
      for (const block::BlockKey& key : co_await context_.blocks.list_keys(ring)) {
        if (!view_.members.contains(key.owner))
          co_await check_absent(key, "log block of incarnation", key.owner);
      }
    }
  }

  Task<> check_space() {
    if (findings_.is_region_table_damaged) co_return;
    findings_.report.region_count = table_.regions.size();
    add_problems(space::check_table_placement(view_.disk_table, context_.config.fault_tolerance, table_));
    RegionBytes live_bytes;
    for (const auto& [id, region] : table_.regions) live_bytes[id] = region.live_bytes;
    unreadable_bytes_ = inodes_.check_allocation(live_bytes);
    co_await visit_concurrently(table_.regions, kConcurrentRegionCount, &Checker::check_region);
    co_await visit_concurrently(findings_.inodes, kConcurrentObjectCount, &Checker::find_damaged_extents);
  }

  Task<> check_region(RegionId id, const space::Region& region) {
    if (verified_regions_.contains(id)) co_return;
    space::RegionCheck check = co_await space::check_region_data(context_.runtime, sectors_, region);
    add_problems(check.problems);
    (check.problems.empty() ? verified_regions_ : findings_.regions_with_invalid_sectors).insert(id);
    for (const Range& bytes : check.unreadable_bytes.get_ranges()) unreadable_bytes_[id].insert(bytes);
    if (!check.lost_row_bytes.is_empty()) lost_row_bytes_[id] = std::move(check.lost_row_bytes);
  }

  // Reads the block map again, because keeping all of them would take too much memory.
  Task<> find_damaged_extents(InodeId id, const CheckedInode& inode) {
    const auto is_damaged = [&](RegionId region) {
      return unreadable_bytes_.contains(region) || lost_row_bytes_.contains(region);
    };
    if (std::ranges::none_of(inode.regions, is_damaged)) co_return;
    inodes_.find_damaged_extents(id, co_await storage::inspect_object(context_.runtime, context_.blocks, id),
                                 unreadable_bytes_, lost_row_bytes_);
  }

  void add_problems(const std::vector<std::string>& problems) {
    findings_.report.problems.insert(findings_.report.problems.end(), problems.begin(), problems.end());
  }

  const fs::NodeContext& context_;
  const cluster::ClusterView& view_;
  space::SpaceClient space_;
  block::BlockClient sectors_{context_, context_.membership.get_rpc_client()};
  std::set<RegionId>& verified_regions_;
  Findings findings_;
  InodeChecker inodes_{findings_, view_.snapshots};
  space::RegionTableContents table_;
  RegionBytes unreadable_bytes_;
  RegionBytes lost_row_bytes_;
  MoveProgress move_progress_;
  uint64_t table_change_count_ = 0;
};

}  // namespace

Task<Result<Findings>> run_check(const fs::NodeContext& context, std::set<RegionId>& verified_regions) {
  while (true) {
    Result<Findings> findings = co_await Checker(context, verified_regions).run_checks();
    if (!has_error(findings, ClusterError::kConflict)) co_return findings;
  }
}

}  // namespace gyrefs::fsck
