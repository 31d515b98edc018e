#include "block/server/structure_scrubber.h"

namespace gyrefs::block {

Task<uint32_t> StructureScrubber::scrub_headers() {
  const Mutex::Permit lock = co_await header_mutex_.acquire();
  uint32_t invalid_count = co_await store_.get_log().scrub_anchors();
  for (const uint64_t offset : {DiskLayout::kSuperblockOffset, DiskLayout::kBackupSuperblockOffset}) {
    const Result<Buffer> sector = co_await disk_.read(offset, kSectorSize);
    if (!sector.ok() || sector->get_view() == identity_.superblock.get_view()) continue;
    if ((co_await disk_.write_durably(offset, identity_.superblock)).ok()) ++invalid_count;
  }
  if (invalid_count > 0) environment_.logger.warn("rewrote {} invalid superblocks or anchors", invalid_count);
  co_return invalid_count;
}

Task<bool> StructureScrubber::scrub_batches(Range& positions, TimePoint deadline) {
  DiskLog& log = store_.get_log();
  bool has_invalid_batch = false;
  while (environment_.runtime.get_time() < deadline) {
    positions.begin = std::clamp(log.get_tail(), positions.begin, std::max(positions.begin, positions.end));
    if (positions.is_empty()) break;
    if (store_.is_discarding_damage()) {
      co_await log.get_progress_condition().wait_until(deadline);
      continue;
    }
    const uint64_t end = std::min(positions.end, positions.begin + 4 * log.get_max_batch_size());
    positions.begin = co_await log.skip_valid_batches({positions.begin, end});
    // The space before the tail may have been reused during the read.
    if (positions.begin >= end || positions.begin < log.get_tail()) continue;
    environment_.count_event("probe_scrubbed_batch_invalid");
    environment_.logger.warn("the batch at disk log position {} is invalid; rewriting the log",
                             positions.begin);
    has_invalid_batch = true;
    store_.discard_damage_before(log.get_durable_end());
  }
  co_return has_invalid_batch;
}

Task<> StructureScrubber::rewrite_unreadable_sectors() {
  const RangeSet& unreadable = disk_.get_unreadable_ranges();
  if (unreadable.overlaps({0, DiskLayout::kLogOffset})) co_await scrub_headers();
  for (const Range& range : unreadable.get_ranges({DiskLayout::kLogOffset, identity_.layout.data_offset}))
    co_await store_.get_log().clear_free_sectors(range);
}

}  // namespace gyrefs::block
