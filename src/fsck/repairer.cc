#include "fsck/repairer.h"

#include <sys/stat.h>

#include "base/timeouts.h"
#include "cluster/damage_reporting.h"
#include "cluster/disk_changes.h"
#include "fs/acl.h"
#include "fs/inode_salvage.h"
#include "fs/metanode/block_map.h"
#include "fs/metanode/directory.h"
#include "fs/metanode/preallocation_map.h"
#include "fs/quota/quota_client.h"
#include "fs/snapshot/version_registry.h"
#include "fsck/checker.h"
#include "fsck/version_repairer.h"
#include "proto/cluster.pb.h"
#include "runtime/combinators.h"
#include "space/space_client.h"
#include "storage/page_id.h"

namespace gyrefs::fsck {
namespace {

// A pass repairs one of six stages, and may cause problems of the later ones.
constexpr int kMaxPassCount = 16;
constexpr uint64_t kMaxCopySize = 1 * kMiB;

// Repairs the findings of one check. It changes inodes as their metanode, through the node's log.
class Repairer {
 public:
  Repairer(fs::NodeInstance& node, const RepairLog& log, const Findings& findings)
      : node_(node), context_(node.get_context()), owner_(node.get_owner()), log_(log), findings_(findings) {}

  // Repairs the first stage that has a problem, because each stage relies on the earlier ones: space is freed
  // only once every block map is readable. Returns false if there is none.
  Task<Result<bool>> repair_first_stage() {
    for (const auto stage :
         {&Repairer::repair_objects, &Repairer::repair_entries, &Repairer::repair_attributes,
          &Repairer::finish_cleanups, &Repairer::repair_space, &Repairer::repair_usage}) {
      CO_RETURN_IF_ERROR(co_await (this->*stage)());
      if (has_changes_) break;
    }
    co_return has_changes_;
  }

 private:
  template <typename... Arguments>
  void log_step(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    has_changes_ = true;
    log_(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  Task<Status> repair_objects() {
    for (const auto& [owner, indexes] : findings_.leaked_blocks) {
      const auto [space, id] = owner;
      const bool is_log = space == block::KeySpace::kWriteLog || space == block::KeySpace::kMetadataLog;
      log_step("Deleting {} unreferenced blocks of {} {}", indexes.get_total_length(),
               is_log ? "a log of incarnation" : "object",
               is_log ? id : storage::get_object_id({space, id, indexes.get_end() - 1}));
      co_await context_.blocks.erase(space, id, indexes.get_ranges());
    }
    for (const InodeId id : findings_.inconsistent_inodes) {
      log_step("Rebuilding {} from its readable entries", findings_.get_path(id));
      CO_RETURN_IF_ERROR(co_await owner_.salvage_inode(id));
    }
    if (findings_.is_region_table_damaged) {
      log_step("Rebuilding the region table from its readable entries");
      co_await space::SpaceClient(context_, context_.membership).call(proto::SpaceSalvageRequest());
    }
    if (findings_.is_catalog_damaged) {
      log_step("Rewriting the catalog");
      CO_RETURN_IF_ERROR(co_await fs::call_leader_service<proto::RewriteCatalogReply>(
          context_, proto::RewriteCatalogRequest()));
    }
    co_return Status();
  }

  Task<Status> repair_entries() {
    for (const EntryReference& reference : findings_.dangling_entries) {
      log_step("Removing {}, whose inode {} is lost", findings_.get_path(reference), reference.entry.inode());
      CO_RETURN_IF_ERROR(co_await remove_entry(reference));
    }
    for (const EntryReference& reference : findings_.duplicate_entries) {
      log_step("Removing {}, a second name of the directory {}", findings_.get_path(reference),
               findings_.get_path(reference.entry.inode()));
      CO_RETURN_IF_ERROR(co_await remove_entry(reference));
    }
    for (const EntryReference& reference : findings_.mistyped_entries) {
      log_step("Correcting the type of {}", findings_.get_path(reference));
      CO_RETURN_IF_ERROR(co_await correct_type(reference));
    }
    if (has_changes_ || findings_.unreachable_inodes.empty()) co_return Status();
    CO_ASSIGN_OR_RETURN(const auto directory, co_await create_lost_and_found());
    for (const InodeId id : findings_.unreachable_inodes)
      CO_RETURN_IF_ERROR(co_await link_inode(directory, id));
    co_return Status();
  }

  Task<Status> remove_entry(const EntryReference& reference) {
    CO_ASSIGN_OR_RETURN(fs::LockedInode directory, co_await owner_.take_over_live(reference.directory));
    fs::InodeChange change;
    // The next stage corrects the link count, which must not reach 0 meanwhile.
    const uint32_t link_count = directory.record.link_count();
    fs::remove_entry(directory, change, reference.entry.name(), reference.entry,
                     fs::ClockReading::read(context_));
    directory.record.set_link_count(link_count);
    co_return co_await owner_.apply(std::move(change));
  }

  Task<Status> correct_type(const EntryReference& reference) {
    const proto::DirectoryRecord& entry = reference.entry;
    CO_RETURN_IF_ERROR(co_await owner_.restore_inode(entry.inode(), entry.type(), reference.directory));
    const std::set<InodeId> ids{reference.directory, entry.inode()};
    CO_ASSIGN_OR_RETURN(fs::LockedInodes locked, co_await owner_.take_over(ids));
    fs::InodeChange change;
    fs::add_entry(locked.at(reference.directory), change, entry.name(), locked.at(entry.inode()),
                  fs::ClockReading::read(context_), entry.cookie());
    co_return co_await owner_.apply(std::move(change));
  }

  // Returns the path and the inode. Only root may read the directory, because the permissions of the lost
  // ancestors are unknown.
  Task<Result<std::pair<std::string, InodeId>>> create_lost_and_found() {
    for (int suffix = 0;; ++suffix) {
      const std::string name = suffix == 0 ? "lost+found" : fmt::format("lost+found.{}", suffix);
      Result<fs::Attributes> directory = co_await node_.lookup(kRootInode, name);
      if (has_error(directory, ENOENT)) {
        log_step("Creating /{}", name);
        const fs::NewInode properties{.mode = S_IFDIR | S_IRWXU};
        directory = co_await node_.create(kRootInode, name, properties, fs::Credentials());
      }
      if (!directory.ok()) co_return directory.status();
      if (S_ISDIR(directory->mode) && directory->user_id == 0)
        co_return std::pair("/" + name, directory->inode);
    }
  }

  Task<Status> link_inode(const std::pair<std::string, InodeId>& lost_and_found, InodeId id) {
    const std::set<InodeId> ids{lost_and_found.second, id};
    CO_ASSIGN_OR_RETURN(fs::LockedInodes locked, co_await owner_.take_over(ids));
    fs::LockedInode& directory = locked.at(lost_and_found.second);
    for (std::string name = fmt::format("#{}", id);; name += '+') {
      CO_ASSIGN_OR_RETURN(const fs::OptionalEntry entry, co_await fs::find_entry(directory, name));
      if (entry) continue;
      log_step("Linking the unreachable inode {} as {}/{}", id, lost_and_found.first, name);
      fs::InodeChange change;
      fs::add_entry(directory, change, name, locked.at(id), fs::ClockReading::read(context_));
      co_return co_await owner_.apply(std::move(change));
    }
  }

  Task<Status> repair_attributes() {
    for (const auto& [id, link_count] : findings_.link_counts) {
      CO_ASSIGN_OR_RETURN(fs::LockedInode inode, co_await owner_.take_over_live(id));
      proto::Inode& record = inode.record;
      const std::string path = findings_.get_path(id);
      if (record.link_count() != link_count) log_step("Setting the link count of {} to {}", path, link_count);
      record.set_link_count(link_count);
      if (record.is_salvaged()) {
        log_step("Accepting {} as it is: it may have lost {}extended attributes", path,
                 S_ISDIR(record.mode()) ? "entries and " : "");
      }
      record.clear_is_salvaged();
      if (!fs::has_consistent_acls(record.mode(), record.access_acl(), record.default_acl())) {
        // The entries may have denied what the mode permits.
        log_step("Removing the ACLs of {}, and the permissions of all but its owner", path);
        fs::set_permissions(record,
                            {record.mode() & ~(S_IRWXG | S_IRWXO), record.user_id(), record.group_id(), {}});
        record.clear_default_acl();
        record.set_permission_version(record.permission_version() + 1);
      }
      if (S_ISDIR(record.mode())) {
        const InodeId parent = id == kRootInode ? id : findings_.inodes.at(id).directory;
        if (record.parent() != parent) log_step("Correcting the parent of {}", path);
        record.set_parent(parent);
        record.clear_is_damaged();
      }
      fs::InodeChange change;
      change.update(inode);
      CO_RETURN_IF_ERROR(co_await owner_.apply(std::move(change)));
    }
    co_return Status();
  }

  Task<Status> finish_cleanups() {
    for (const InodeId id : findings_.unfinished_inodes) {
      const proto::Inode& record = findings_.inodes.at(id).record;
      if ((record.link_count() == 0 || record.is_deleted()) && !fs::is_retained(record)) {
        log_step("Deleting the unlinked inode {}, of {} bytes", id, record.size());
      } else {
        log_step("Freeing the overwritten or truncated extents of {}", findings_.get_path(id));
      }
      if (fs::is_retained(record)) CO_RETURN_IF_ERROR(co_await request_block_map_purge(id));
    }
    co_await node_.get_cleaner().adopt(findings_.unfinished_inodes);
    for (const proto::VersionRegistration& registration : findings_.missing_registrations) {
      log_step("Registering a version of {}", findings_.get_path(registration.inode()));
      proto::UpdateRegistryRequest request;
      *request.add_additions() = registration;
      CO_RETURN_IF_ERROR(co_await fs::send_registry_update(context_, node_.get_inodes(), std::move(request)));
    }
    co_return Status();
  }

  // Has the cleaner remove the mappings of the deleted inode `id` that no snapshot contains.
  Task<Status> request_block_map_purge(InodeId id) {
    CO_ASSIGN_OR_RETURN(fs::LockedInodes locked, co_await owner_.take_over({id}));
    fs::LockedInode& inode = locked.at(id);
    if (!fs::is_retained(inode.record)) co_return Status();
    inode.record.set_is_truncating(true);
    // The deletion of its last snapshot would otherwise report the repaired damage again.
    inode.record.clear_is_salvaged();
    fs::InodeChange change{
        .kind = fs::ChangeKind::kRemoval, .cleanup_inodes = {id}, .changes_only_versions = true};
    change.update(inode);
    co_return co_await owner_.apply(std::move(change));
  }

  Task<Status> repair_space() {
    for (const auto& [region, bytes] : findings_.leaked_bytes) {
      log_step("Freeing {} bytes of region {}, to which no file refers", bytes.get_total_length(), region);
      std::vector<space::Extent> extents;
      for (const Range& range : bytes.get_ranges())
        extents.push_back({region, range.begin, range.get_length()});
      co_await context_.extents.free(std::move(extents));
    }
    for (const auto& [id, damage] : findings_.damaged_extents) {
      for (const Range& range : damage.unreadable_ranges.get_ranges())
        CO_RETURN_IF_ERROR(co_await mark_range_lost(id, range));
      for (const Range& range : damage.lost_preallocations.get_ranges())
        CO_RETURN_IF_ERROR(co_await end_preallocation(id, range));
    }
    for (const auto& [id, version, damage] : findings_.damaged_versions) {
      if (damage.unreadable_ranges.is_empty()) continue;
      log_step("Marking {} bytes of {} in a snapshot as lost", damage.unreadable_ranges.get_total_length(),
               findings_.get_path(id));
      CO_RETURN_IF_ERROR(
          co_await replace_version_ranges(node_, id, version, damage.unreadable_ranges.get_ranges()));
    }
    if (has_changes_) co_return Status();
    const auto read_extent = [this](space::Extent extent) {
      return read_for_copy([this, extent] { return context_.extents.read(extent); });
    };
    for (const auto& [id, version, damage] : findings_.damaged_versions) {
      log_step("Copying {} bytes of {} in a snapshot out of rows that cannot be repaired",
               damage.unprotected_ranges.get_total_length(), findings_.get_path(id));
      CO_RETURN_IF_ERROR(co_await replace_version_ranges(
          node_, id, version, damage.unprotected_ranges.get_ranges(), read_extent));
    }
    for (const auto& [id, damage] : findings_.damaged_extents) {
      const proto::Inode& record = findings_.inodes.at(id).record;
      const std::vector<Range> ranges = damage.unprotected_ranges.get_ranges();
      const auto coverage =
          fs::SnapshotCoverage::select_for_inode(context_.membership.get_view().snapshots, record);
      if (!record.is_damaged() && !coverage.ids.empty()) {
        log_step("Copying {} bytes of {} out of rows that cannot be repaired",
                 damage.unprotected_ranges.get_total_length(), findings_.get_path(id));
        CO_RETURN_IF_ERROR(co_await copy_shared_ranges(node_, id, ranges, read_extent));
        continue;
      }
      for (const Range& range : ranges)
        CO_RETURN_IF_ERROR(
            co_await (record.is_damaged() ? mark_range_lost(id, range) : copy_range(id, range)));
    }
    co_return Status();
  }

  Task<Status> repair_usage() {
    if (findings_.usage_corrections.is_empty()) co_return Status();
    log_step("Correcting the usage of {} accounts", findings_.usage_corrections.get_entries().size());
    storage::Transaction transaction;
    transaction.get_usage_changes() = findings_.usage_corrections;
    co_return co_await node_.get_objects().apply(std::move(transaction));
  }

  Task<Status> mark_range_lost(InodeId id, Range range) {
    log_step("Marking bytes [{}, {}) of {} as lost", range.begin, range.end, findings_.get_path(id));
    constexpr size_t kMaxMappingCount = 2048;
    while (!range.is_empty()) {
      // The block map of a deleted inode can be in a snapshot.
      CO_ASSIGN_OR_RETURN(fs::LockedInodes locked, co_await owner_.take_over({id}));
      fs::LockedInode& inode = locked.at(id);
      CO_ASSIGN_OR_RETURN(const auto mappings, co_await fs::read_block_map(inode, range, kMaxMappingCount));
      const Range step = mappings.empty() ? range : range.intersect({0, mappings.back().range.end});
      fs::InodeChange change;
      const std::vector<fs::Mapping> lost{fs::make_lost_mapping(step)};
      CO_RETURN_IF_ERROR(co_await fs::relocate_mappings(inode, change, lost));
      CO_RETURN_IF_ERROR(co_await owner_.apply(std::move(change)));
      range.begin = step.end;
    }
    co_return Status();
  }

  Task<Status> end_preallocation(InodeId id, Range range) {
    log_step("Ending the preallocation of bytes [{}, {}) of {}", range.begin, range.end,
             findings_.get_path(id));
    CO_ASSIGN_OR_RETURN(fs::LockedInode inode, co_await owner_.take_over_live(id));
    fs::InodeChange change;
    CO_RETURN_IF_ERROR(co_await fs::overwrite_preallocations(inode, change, {{.range = range}}));
    co_return co_await owner_.apply(std::move(change));
  }

  // Fails if the bytes may be only on a disk that is down. To mark them as lost would be final.
  Task<Result<BufferList>> read_for_copy(std::function<Task<Result<BufferList>>()> read_data) {
    const Duration timeout = LeaseTiming(context_.config).base_period * 10;
    while (true) {
      auto data = co_await run_with_timeout(context_.runtime, timeout, read_data());
      if (data) co_return *std::move(data);
      if (!cluster::find_failed_groups(context_.membership.get_view()).empty()) break;
    }
    co_return make_error(
        ETIMEDOUT, "the copy needs a block server that is down; start or replace it, and repeat the repair");
  }

  // Overwrites `range` with its own contents, which frees the rows that held them.
  Task<Status> copy_range(InodeId id, Range range) {
    log_step("Copying bytes [{}, {}) of {} out of rows that cannot be repaired", range.begin, range.end,
             findings_.get_path(id));
    CO_ASSIGN_OR_RETURN(const fs::FileHandle file, co_await node_.open(id, fs::OpenMode::kUnreadable));
    for (; !range.is_empty(); range.begin += kMaxCopySize) {
      const auto read_data = [&] {
        return node_.read(file, range.begin, std::min(range.get_length(), kMaxCopySize));
      };
      CO_ASSIGN_OR_RETURN(const BufferList data, co_await read_for_copy(read_data));
      const Buffer contents = concatenate_buffers(data);
      Status status = co_await node_.write(file, range.begin, contents, fs::WriteMode::kRelocate, {});
      if (has_error(status, ENOSPC)) status = co_await store_inline_data(id, range.begin, contents);
      if (!status.ok()) co_return status;
    }
    co_return co_await node_.close(file);
  }

  // Stores `data` in the block map, which needs no free row.
  Task<Status> store_inline_data(InodeId id, uint64_t offset, Buffer data) {
    const auto reservation =
        co_await context_.metadata_admission.reserve_for_write(block::MetadataUse::kGrowth, id, data.size());
    if (!reservation.ok()) {
      co_return make_error(ENOSPC, fmt::format("neither the data nor the metadata areas have space for {} "
                                               "bytes of {}; delete a file, and repeat the repair",
                                               data.size(), findings_.get_path(id)));
    }
    CO_ASSIGN_OR_RETURN(fs::LockedInode inode, co_await owner_.take_over_live(id));
    fs::InodeChange change;
    const std::vector<fs::Mapping> mappings{fs::Mapping::make_inline(offset, std::move(data))};
    CO_RETURN_IF_ERROR(co_await fs::overwrite_block_map(inode, change, mappings));
    co_return co_await owner_.apply(std::move(change));
  }

  fs::NodeInstance& node_;
  const fs::NodeContext& context_;
  fs::InodeOwner& owner_;
  const RepairLog& log_;
  const Findings& findings_;
  bool has_changes_ = false;
};

// Ends the refusal of reads of the suspect inodes. The report stays non-empty until the repair has finished.
Task<> accept_lost_changes(const fs::NodeContext& context, const RepairLog& log, const FsckReport& report) {
  if (context.membership.get_view().damage.are_all_inodes_suspect)
    log("Accepting that any file may lack the last changes of a node whose log is lost");
  for (const DamagedFile& file : report.damaged_files) {
    if (file.kind == DamagedFile::Kind::kSuspect)
      log(fmt::format("Accepting that {} may lack the last changes of a node whose log is lost", file.path));
  }
  const cluster::DamageReport unfinished{.needs_repair = true};
  co_await cluster::update_damage_report(context.runtime, context.membership, unfinished,
                                         cluster::DamageUpdate::kReplace);
}

// Has the leader rebuild the invalid sectors that redundancy covers.
Task<> scrub_regions(const fs::NodeContext& context, const RepairLog& log,
                     const std::set<RegionId>& regions) {
  space::SpaceClient leader(context, context.membership);
  for (const RegionId region : regions) {
    log(fmt::format("Rebuilding the invalid sectors of region {}", region));
    proto::SpaceScrubRequest request;
    request.set_next_region(region);
    request.set_last_region(region);
    co_await leader.call<proto::SpaceScrubReply>(request);
  }
}

}  // namespace

Task<Result<FsckReport>> run_repair(fs::NodeInstance& node, const RepairLog& log) {
  const fs::NodeContext& context = node.get_context();
  const cluster::DamageReport& damage = context.membership.get_view().damage;
  std::set<RegionId> verified_regions;
  bool has_scrubbed = false;
  for (int pass = 0;; ++pass) {
    CO_ASSIGN_OR_RETURN(Findings findings, co_await run_check(context, verified_regions));
    if (findings.report.problems.empty() || pass == kMaxPassCount) co_return std::move(findings.report);
    if (pass == 0 || damage.suspect_epoch != 0) co_await accept_lost_changes(context, log, findings.report);
    const Result<bool> has_changes = co_await Repairer(node, log, findings).repair_first_stage();
    if (!has_changes.ok()) {
      // A catch-up can fill a disk log for a short time.
      if (!has_error(has_changes, ENOSPC) || !context.metadata_admission.is_exhausted())
        co_return has_changes.status();
      CO_RETURN_IF_ERROR(co_await context.metadata_admission.wait_while_exhausted());
    }
    if (has_changes.value_or(true)) {
      co_await node.store_all_changes();
    } else if (!findings.regions_with_invalid_sectors.empty() && !std::exchange(has_scrubbed, true)) {
      // What this leaves is on disks that are down, and needs no further repair.
      co_await scrub_regions(context, log, findings.regions_with_invalid_sectors);
    } else if (!damage.is_empty()) {
      co_await cluster::update_damage_report(context.runtime, context.membership, cluster::DamageReport(),
                                             cluster::DamageUpdate::kReplace);
    } else {
      co_return std::move(findings.report);
    }
  }
}

}  // namespace gyrefs::fsck
