#include "fsck/fsck.h"

#include "cluster/disk_changes.h"
#include "fs/node.h"
#include "fs/node_instance.h"
#include "fsck/inode_checker.h"
#include "proto/manager.pb.h"
#include "space/space_checker.h"
#include "space/space_client.h"
#include "space/table_checker.h"
#include "storage/object_inspection.h"

namespace gyrefs::fsck {
namespace {

constexpr size_t kConcurrentObjectCount = 64;
constexpr size_t kConcurrentRegionCount = 16;

class Checker {
 public:
  explicit Checker(const fs::NodeContext& context)
      : context_(context), view_(context.membership.get_view()), space_(context, context.membership) {}

  Task<Result<FsckReport>> run() {
    CO_RETURN_IF_ERROR(co_await wait_until_quiet());
    const Incarnation next_incarnation = view_.next_incarnation;
    std::map<ObjectId, std::vector<uint64_t>> blocks_by_object;
    for (const block::BlockKey& key : co_await context_.blocks.list_keys(block::KeySpace::kObject)) {
      blocks_by_object[key.owner].push_back(key.index);
    }
    co_await visit_concurrently(blocks_by_object, kConcurrentObjectCount, &Checker::check_object);
    inodes_.check_namespace();
    co_await check_space();
    co_await check_logs();
    const auto status = co_await space_.call<proto::SpaceStatusReply>(proto::SpaceStatusRequest());
    if (view_.next_incarnation != next_incarnation || get_move_progress(status) != move_progress_) {
      context_.count_event("probe_fsck_repeated");
      co_return make_error(ClusterError::kConflict);
    }
    report_.inode_count = inodes_.get_inode_count();
    report_.data_bytes = inodes_.get_data_bytes();
    co_return std::move(report_);
  }

 private:
  // The leader, and the number of regions that it has moved.
  using MoveProgress = std::pair<Incarnation, uint64_t>;

  MoveProgress get_move_progress(const proto::SpaceStatusReply& status) const {
    return {view_.leader, status.move_count()};
  }

  // A node that has died is a member until its lease ends, and its recovery follows.
  Task<Status> wait_until_quiet() {
    const TimePoint deadline = context_.runtime.get_time() + context_.config.lease_duration * 3;
    for (;; co_await context_.runtime.sleep_for(50ms)) {
      const auto other = std::ranges::find_if(view_.members, [&](const auto& entry) {
        return entry.first != context_.membership.get_incarnation() &&
               (entry.second.role == cluster::MemberRole::kNode ||
                entry.second.state != cluster::MemberState::kActive);
      });
      if (other != view_.members.end()) {
        if (other->second.state == cluster::MemberState::kActive && context_.runtime.get_time() > deadline) {
          co_return make_error(
              EBUSY, fmt::format("node {} is mounted; unmount every node first", other->second.name));
        }
        continue;
      }
      // Repair is awaited only if it can finish.
      const auto status = co_await space_.call<proto::SpaceStatusReply>(proto::SpaceStatusRequest());
      move_progress_ = get_move_progress(status);
      const bool are_disks_up = cluster::find_failed_groups(view_).empty();
      if (are_disks_up ? status.degraded_region_count() > 0 && status.lost_bytes() == 0
                       : context_.runtime.get_time() < deadline) {
        continue;
      }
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

  Task<> check_object(ObjectId id, const std::vector<uint64_t>& block_indexes) {
    const storage::ObjectInspection object =
        co_await storage::inspect_object(context_.runtime, context_.blocks, id);
    add_problems(object.errors);
    for (const uint64_t index : block_indexes) {
      const Range block{index, index + 1};
      if (index == 0 || object.reachable_pages.contains(block) || object.garbage_pages.contains(block))
        continue;
      co_await check_absent({block::KeySpace::kObject, id, index}, "page of object");
    }
    if (!object.exists) co_return;
    if (id != kRegionTableObject) co_return inodes_.add_inode(id, object.header, object.entries);
    auto table = space::parse_region_table(view_.disk_table, object.header, object.entries);
    if (table.ok()) {
      table_ = *std::move(table);
    } else {
      report_.problems.emplace_back(table.status().message());
    }
  }

  Task<> check_absent(block::BlockKey key, std::string_view description) {
    if (!(co_await context_.blocks.read(key)).value) co_return;
    report_.problems.push_back(fmt::format("block {} is a leaked {} {}", key.index, description, key.owner));
  }

  Task<> check_logs() {
    for (const block::KeySpace ring : {block::KeySpace::kWriteLog, block::KeySpace::kMetadataLog}) {
      for (const block::BlockKey& key : co_await context_.blocks.list_keys(ring)) {
        if (!view_.members.contains(key.owner)) co_await check_absent(key, "log block of incarnation");
      }
    }
  }

  Task<> check_space() {
    report_.region_count = table_.regions.size();
    add_problems(space::check_region_table(view_.disk_table, table_));
    std::map<RegionId, RangeSet> live_bytes;
    for (const auto& [id, region] : table_.regions) live_bytes[id] = region.live_bytes;
    inodes_.check_allocation(live_bytes);
    co_await visit_concurrently(table_.regions, kConcurrentRegionCount, &Checker::check_region);
  }

  Task<> check_region(RegionId /*id*/, const space::Region& region) {
    add_problems(co_await space::check_region_data(context_.runtime, sectors_, region));
  }

  void add_problems(const std::vector<std::string>& problems) {
    report_.problems.insert(report_.problems.end(), problems.begin(), problems.end());
  }

  const fs::NodeContext& context_;
  const cluster::ClusterView& view_;
  space::SpaceClient space_;
  block::BlockClient sectors_{context_, context_.membership.get_rpc_client()};
  FsckReport report_;
  InodeChecker inodes_{report_.problems};
  space::RegionTableContents table_;
  MoveProgress move_progress_;
};

}  // namespace

Task<Result<FsckReport>> check_file_system(Environment environment, rpc::RpcServer& server) {
  Result<FsckReport> report;
  Event finished;
  fs::Node node(environment, server, "fsck", cluster::MemberRole::kNode,
                [&](fs::NodeInstance& instance) -> Task<> {
                  // A member that joined during a check, or the move of a region, may have changed what
                  // it read.
                  do {
                    report = co_await Checker(instance.get_context()).run();
                  } while (has_error(report, ClusterError::kConflict));
                  finished.set();
                });
  co_await finished.wait();
  co_await node.shut_down();
  co_return report;
}

}  // namespace gyrefs::fsck
