#include "fs/client/run_packer.h"

#include "fs/client/metanode_client.h"
#include "space/region_layout.h"

namespace gyrefs::fs {
namespace {

// The padding of an extent is at most its length divided by this.
constexpr uint64_t kMaxPaddingDivisor = 8;

}  // namespace

RunPacker::RunPacker(const NodeContext& context)
    : context_(context),
      batcher_(context, std::bind_front(&RunPacker::write_batch, this)),
      stripes_(context.config, context.membership.get_view().disk_table) {}

uint64_t RunPacker::get_row_size() const {
  return std::max(1U, stripes_.get_full_shape(space::StripeClass::kNarrow).data_shard_count) *
         space::kSectorPayloadSize;
}

uint64_t RunPacker::get_min_padded_size() const { return kMaxPaddingDivisor * get_row_size(); }

uint64_t RunPacker::get_packable_size(uint64_t size) const {
  const uint64_t row_size = get_row_size();
  const uint64_t last_row_size = size % row_size;
  return row_size - last_row_size <= size / kMaxPaddingDivisor ? size : size - last_row_size;
}

Task<std::vector<Mapping>> RunPacker::pack_runs(std::vector<Mapping> runs, PreallocationQuery query,
                                                bool allows_padding) {
  const auto request =
      std::make_shared<Request>(Request{.runs = std::move(runs), .allows_padding = allows_padding});
  if (request->runs.empty()) co_return std::vector<Mapping>();
  // Only the runs of preallocated ranges share an extent in preallocated space.
  Status status = co_await batcher_.submit(space::SpaceClass::kOrdinary, request);
  if (!status.ok()) {
    const RangeSet preallocated = co_await query();
    for (const Mapping& run : std::exchange(request->runs, {})) {
      for (const Range& part : preallocated.get_ranges(run.range))
        request->runs.push_back(run.get_slice(part));
    }
    if (!request->runs.empty()) status = co_await batcher_.submit(space::SpaceClass::kPreallocated, request);
  }
  if (!status.ok()) context_.count_event("probe_flush_without_space");
  co_return std::move(request->packed);
}

Task<std::vector<Mapping>> RunPacker::pack_file_runs(InodeReference inode, std::vector<Mapping> runs) {
  std::erase_if(runs, [](const Mapping& run) { return run.data.size() <= kInlineDataLimit; });
  if (runs.empty()) co_return runs;
  const Range span{runs.front().range.begin, runs.back().range.end};
  const auto check = [&] { return fetch_preallocated_ranges(context_, inode, span); };
  co_return co_await pack_runs(std::move(runs), std::ref(check));
}

Task<Status> RunPacker::write_batch(space::SpaceClass space_class, const Batcher<Request>::Batch& batch) {
  BufferList buffers;
  for (const auto& request : batch) {
    for (const Mapping& run : request->runs) buffers.push_back(run.data);
  }
  uint64_t size = get_total_size(buffers);
  if (std::ranges::none_of(batch, &Request::allows_padding)) size = get_packable_size(size);
  if (size == 0) co_return Status();
  const auto get_preallocated_size = [&]() -> Task<uint64_t> {
    co_return space_class == space::SpaceClass::kPreallocated ? size : 0;
  };
  // A revoke may wait for this write.
  const auto extents = co_await context_.extents
                           .write(concatenate_buffers(buffers).get_slice(0, size),
                                  !GYREFS_GUARD(flush_without_space), std::ref(get_preallocated_size))
                           .forbid_resource_waits();
  if (!extents.ok()) co_return extents.status();
  context_.metrics.get_counter("packed_bytes") += size;

  MappingSet written;
  for (const Mapping& mapping : map_extents(0, *extents)) written.overwrite(mapping);
  uint64_t offset = 0;
  for (const auto& request : batch) {
    for (const Mapping& run : request->runs) {
      for (Mapping piece : written.get_mappings({offset, offset + run.data.size()})) {
        piece.range = {piece.range.begin - offset + run.range.begin,
                       piece.range.end - offset + run.range.begin};
        request->packed.push_back(std::move(piece));
      }
      offset += run.data.size();
    }
  }
  co_return Status();
}

}  // namespace gyrefs::fs
