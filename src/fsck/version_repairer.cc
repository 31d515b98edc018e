#include "fsck/version_repairer.h"

#include "fs/inode_salvage.h"
#include "fs/metanode/block_map.h"
#include "fs/snapshot/version_writer.h"

namespace gyrefs::fsck {
namespace {

constexpr uint64_t kMaxCopiedVersionSize = 32 * kKiB;

// Replaces a part of the version `rest` by `replacement`, and leaves what follows that part in `rest`.
Task<Status> replace_version_part(fs::InodeOwner& owner, InodeId id, Epoch death, fs::Mapping& rest,
                                  fs::Mapping replacement) {
  CO_ASSIGN_OR_RETURN(fs::LockedInodes locked, co_await owner.take_over({id}));
  fs::LockedInode& inode = locked.at(id);
  fs::InodeChange change{.changes_only_versions = true};
  change.transaction.erase(*inode.object, fs::make_version_key(fs::make_mapping_version(rest, death)));
  replacement.birth = rest.birth;
  const Range range = replacement.range;
  fs::add_pending_frees(inode, change, {rest.get_slice(range)});
  const fs::Mapping head = rest.get_slice({rest.range.begin, range.begin});
  rest = rest.get_slice({range.end, rest.range.end});
  for (const fs::Mapping& part : {head, replacement, rest}) {
    if (!part.range.is_empty()) fs::store_version(inode, change, fs::make_mapping_version(part, death));
  }
  co_return co_await owner.apply(std::move(change));
}

}  // namespace

Task<Status> replace_version_ranges(fs::NodeInstance& node, InodeId id, fs::Version version,
                                    std::vector<Range> ranges,
                                    std::function<Task<Result<BufferList>>(space::Extent)> read_extent) {
  fs::Mapping rest = version.get_mapping();
  for (Range range : ranges) {
    for (; !range.is_empty(); range.begin = rest.range.begin) {
      fs::Mapping replacement = fs::make_lost_mapping(range);
      Result<block::MetadataReservation> reservation = block::MetadataReservation();
      if (read_extent) {
        const Range part = range.intersect({0, range.begin + kMaxCopiedVersionSize});
        CO_ASSIGN_OR_RETURN(const BufferList data, co_await read_extent(rest.get_slice(part).get_extent()));
        replacement = fs::Mapping::make_inline(part.begin, concatenate_buffers(data));
        reservation =
            co_await node.get_context().metadata_admission.reserve_for_entries(id, part.get_length());
      }
      if (!reservation.ok()) {
        co_return make_error(ENOSPC,
                             "there is no space for a copy of data in a snapshot; delete a file or a "
                             "snapshot, and repeat the repair");
      }
      CO_RETURN_IF_ERROR(
          co_await replace_version_part(node.get_owner(), id, version.death, rest, std::move(replacement)));
    }
  }
  co_return Status();
}

}  // namespace gyrefs::fsck
