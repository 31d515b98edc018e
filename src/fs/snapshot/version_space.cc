#include "fs/snapshot/version_space.h"

#include "block/metadata_usage.h"
#include "fs/client/metanode_client.h"

namespace gyrefs::fs {
namespace {

// Returns how many of `byte_count` bytes a call reserves in the disk log, if `available_bytes` fit into free
// sectors. Those cannot be reserved, and all calls count on the same ones. So a call that takes a fraction of
// them reserves that fraction of two units, which bounds the sum of the fractions.
uint64_t get_reserved_part(uint64_t byte_count, uint64_t available_bytes, uint64_t unit_size) {
  const uint64_t page_bytes = std::min(byte_count, available_bytes);
  const uint64_t divisor = std::max<uint64_t>(1, available_bytes / (2 * unit_size));
  return byte_count - page_bytes + page_bytes / divisor;
}

bool may_need_versions(const NodeContext& context) {
  return std::ranges::any_of(context.membership.get_view().snapshots.entries,
                             &cluster::Snapshot::is_preserved) &&
         GYREFS_GUARD(version_reservation);
}

Task<Result<proto::GetAllocationReply>> fetch_version_sizes(const NodeContext& context, CachedInode& inode,
                                                            Range range) {
  proto::GetAllocationRequest request;
  request.set_begin(range.begin);
  request.set_end(range.end);
  request.set_estimates_versions(true);
  return call_metanode<proto::GetAllocationReply>(context, inode, std::move(request));
}

// The last reports to an idle node can have any age, and no block server knows of preallocations.
Task<block::PageSpace> fetch_page_space(const NodeContext& context, InodeId id) {
  // Each reply has the usage of its disk. No block has this index.
  co_await context.blocks.read({block::KeySpace::kObject, id, kInfinity - 1});
  const space::SpaceUsage usage = co_await context.extents.get_usage();
  // A sector of a page costs one row of data sectors.
  const uint64_t max_row_width =
      std::max<int64_t>(1, std::ssize(context.membership.get_view().disks) - context.config.fault_tolerance);
  block::PageSpace space = context.blocks.get_page_space();
  space.free_bytes = std::min(space.free_bytes, usage.free_bytes / max_row_width);
  co_return space;
}

// Does not count on the last reports of the block servers if `fetches_space`.
Task<Status> reserve_estimate(const NodeContext& context, InodeReference inode, Range range,
                              bool fetches_space, GrowthReservation& reservation) {
  block::PageSpace space = context.blocks.get_page_space();
  if (fetches_space) space = co_await fetch_page_space(context, inode->id);
  // Half of the free sectors are left to concurrent calls.
  const uint64_t available_bytes = space.free_bytes / 2;
  // A version is less than twice as large as the entry that it replaces.
  if (available_bytes >= space.used_bytes) co_return Status();

  const uint64_t max_byte_count =
      available_bytes + block::kMetadataUnitCount * context.blocks.get_step_size();
  const uint64_t first_offset = range.begin;
  uint64_t mapping_bytes = 0;
  uint64_t header_bytes = 0;
  do {
    const auto reply = co_await fetch_version_sizes(context, *inode, range);
    CO_RETURN_IF_ERROR(co_await context.check_deadline());
    // The change itself reports an error of the inode.
    if (!reply.ok()) break;
    mapping_bytes += reply->mapping_version_bytes();
    header_bytes = reply->header_version_bytes();
    range.begin = reply->end();
  } while (!range.is_empty() && mapping_bytes <= max_byte_count);
  const uint64_t byte_count =
      header_bytes + get_reserved_part(mapping_bytes, available_bytes, context.blocks.get_step_size());
  if (byte_count == 0) co_return Status();
  const ObjectGrowth growth{{inode->id, byte_count}};
  const Status status = co_await reservation.reserve_growth(growth);
  if (status.ok()) co_return status;
  // A disk reports no free sectors while its log is nearly full, which may have ended during the wait.
  block::PageSpace new_space = context.blocks.get_page_space();
  if (fetches_space) new_space = co_await fetch_page_space(context, inode->id);
  if (new_space.free_bytes <= 2 * space.free_bytes) co_return status;
  co_return co_await reserve_estimate(context, inode, {first_offset, range.end}, fetches_space, reservation);
}

Task<Status> reserve_removal_estimate(const NodeContext& context, InodeReference inode, Range range,
                                      GrowthReservation& reservation) {
  if (!may_need_versions(context)) co_return Status();
  const auto reply = co_await fetch_version_sizes(context, *inode, range);
  const bool has_many_entries = reply.ok() && reply->end() < range.end;
  co_return co_await reserve_estimate(context, std::move(inode), range,
                                      has_many_entries && GYREFS_GUARD(current_page_space), reservation);
}

}  // namespace

Task<Result<block::MetadataReservation>> reserve_for_versions(const NodeContext& context,
                                                              InodeReference inode, Range range) {
  if (!may_need_versions(context)) co_return block::MetadataReservation();
  GrowthReservation reservation(context.metadata_admission);
  CO_RETURN_IF_ERROR(co_await reserve_estimate(context, std::move(inode), range, false, reservation));
  co_return std::move(reservation).take_reservation();
}

Task<Result<block::MetadataReservation>> reserve_for_removal(const NodeContext& context, InodeReference inode,
                                                             Range range) {
  GrowthReservation reservation(context.metadata_admission);
  CO_RETURN_IF_ERROR(co_await reserve_removal_estimate(context, std::move(inode), range, reservation));
  co_return std::move(reservation).take_reservation();
}

Task<Status> reserve_for_truncation(const NodeContext& context, InodeReference inode, uint64_t size,
                                    GrowthReservation& reservation) {
  return reserve_removal_estimate(context, std::move(inode), {size, kInfinity}, reservation);
}

}  // namespace gyrefs::fs
