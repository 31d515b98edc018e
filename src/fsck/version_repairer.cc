#include "fsck/version_repairer.h"

#include "fs/inode_salvage.h"
#include "fs/metanode/block_map.h"
#include "fs/snapshot/version_writer.h"

namespace gyrefs::fsck {
namespace {

// The most bytes of one copy, which may have to be stored inline, and of the copies that share an extent.
constexpr uint64_t kMaxRunSize = 32 * kKiB;
constexpr uint64_t kMaxBatchSize = 1 * kMiB;
constexpr size_t kMaxBatchRunCount = 128;

using Editor = fs::Compactor::ExtentEditor;

Task<Status> apply_edit(fs::InodeOwner& owner, InodeId id, const Editor& edit, fs::Mapping replacement) {
  CO_ASSIGN_OR_RETURN(fs::LockedInodes locked, co_await owner.take_over({id}));
  fs::InodeChange change;
  const std::vector replacements{std::move(replacement)};
  CO_RETURN_IF_ERROR(co_await edit(locked.at(id), change, replacements));
  co_return co_await owner.apply(std::move(change));
}

// Stores the inline `runs` in new extents, or else in the inode's object, which needs no free row.
Task<Status> store_copies(fs::NodeInstance& node, InodeId id, const Editor& edit,
                          std::vector<fs::Mapping> runs) {
  CO_ASSIGN_OR_RETURN(const bool is_stored, co_await node.get_compactor().store_runs(id, runs, edit));
  if (is_stored) co_return Status();
  for (fs::Mapping& run : runs) {
    const auto reservation =
        co_await node.get_context().metadata_admission.reserve_for_entries(id, run.data.size());
    if (!reservation.ok()) {
      co_return make_error(ENOSPC,
                           "there is no space for a copy of data in a snapshot; delete a file or a "
                           "snapshot, and repeat the repair");
    }
    CO_RETURN_IF_ERROR(co_await apply_edit(node.get_owner(), id, edit, std::move(run)));
  }
  co_return Status();
}

// `sources` are ascending extent mappings.
Task<Status> copy_extents(fs::NodeInstance& node, InodeId id, std::vector<fs::Mapping> sources,
                          const ExtentReader& read_extent, const Editor& edit) {
  std::vector<fs::Mapping> runs;
  uint64_t byte_count = 0;
  for (const fs::Mapping& source : sources) {
    for (uint64_t begin = source.range.begin; begin < source.range.end; begin += kMaxRunSize) {
      const fs::Mapping part = source.get_slice(source.range.intersect({begin, begin + kMaxRunSize}));
      CO_ASSIGN_OR_RETURN(const BufferList data, co_await read_extent(part.get_extent()));
      runs.push_back(fs::Mapping::make_inline(begin, concatenate_buffers(data)));
      byte_count += part.range.get_length();
      if (byte_count < kMaxBatchSize && runs.size() < kMaxBatchRunCount) continue;
      CO_RETURN_IF_ERROR(co_await store_copies(node, id, edit, std::exchange(runs, {})));
      byte_count = 0;
    }
  }
  if (runs.empty()) co_return Status();
  co_return co_await store_copies(node, id, edit, std::move(runs));
}

}  // namespace

Task<Status> replace_version_ranges(fs::NodeInstance& node, InodeId id, fs::Version version,
                                    std::vector<Range> ranges, ExtentReader read_extent) {
  // The stored version that follows the replaced ranges.
  fs::Mapping rest = version.get_mapping();
  const Editor edit = [&](fs::LockedInode& inode, fs::InodeChange& change,
                          std::vector<fs::Mapping> replacements) -> Task<Status> {
    change.changes_only_versions = true;
    change.transaction.erase(*inode.object,
                             fs::make_version_key(fs::make_mapping_version(rest, version.death)));
    fs::MappingSet parts;
    parts.overwrite(rest);
    std::vector<fs::Mapping> displaced;
    for (fs::Mapping& replacement : replacements) {
      replacement.birth = rest.birth;
      parts.overwrite(replacement, &displaced);
    }
    for (const fs::Mapping& part : parts.get_mappings())
      fs::store_version(inode, change, fs::make_mapping_version(part, version.death));
    fs::add_pending_frees(inode, change, displaced);
    rest = rest.get_slice({replacements.back().range.end, rest.range.end});
    co_return Status();
  };
  if (!read_extent) {
    for (const Range& range : ranges)
      CO_RETURN_IF_ERROR(co_await apply_edit(node.get_owner(), id, edit, fs::make_lost_mapping(range)));
    co_return Status();
  }
  std::vector<fs::Mapping> sources;
  sources.reserve(ranges.size());
  for (const Range& range : ranges) sources.push_back(rest.get_slice(range));
  co_return co_await copy_extents(node, id, std::move(sources), read_extent, edit);
}

Task<Status> copy_shared_ranges(fs::NodeInstance& node, InodeId id, std::vector<Range> ranges,
                                ExtentReader read_extent) {
  std::vector<fs::Mapping> sources;
  {
    CO_ASSIGN_OR_RETURN(const fs::LockedInodes locked, co_await node.get_owner().take_over({id}));
    for (const Range& range : ranges) {
      CO_ASSIGN_OR_RETURN(const auto mappings, co_await fs::read_block_map(locked.at(id), range, SIZE_MAX));
      for (const fs::Mapping& mapping : mappings)
        sources.push_back(mapping.get_slice(mapping.range.intersect(range)));
    }
  }
  const Editor edit = [](fs::LockedInode& inode, fs::InodeChange& change,
                         std::vector<fs::Mapping> replacements) -> Task<Status> {
    co_return co_await fs::relocate_mappings(inode, change, replacements);
  };
  co_return co_await copy_extents(node, id, std::move(sources), read_extent, edit);
}

}  // namespace gyrefs::fsck
