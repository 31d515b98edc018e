#include "block/server/zero_sector_scanner.h"

namespace gyrefs::block {
namespace {

constexpr uint64_t kScanStepSectorCount = 1 * kMiB / kSectorSize;

Task<RangeSet> find_zero_sectors(const MonitoredDisk& disk, SectorLog& sector_log, uint64_t data_offset,
                                 Range sectors) {
  RangeSet zero_sectors;
  const Result<Buffer> bytes =
      co_await sector_log.read(data_offset + sectors.begin * kSectorSize, sectors.get_length() * kSectorSize);
  for (uint64_t sector = sectors.begin; bytes.ok() && sector < sectors.end; ++sector) {
    const std::string_view contents =
        bytes->get_view().substr((sector - sectors.begin) * kSectorSize, kSectorSize);
    const uint64_t offset = data_offset + sector * kSectorSize;
    // An unreadable sector reads as zeros too, but a later read may return its data.
    if (contents.find_first_not_of('\0') == std::string_view::npos &&
        !disk.get_unreadable_ranges().overlaps({offset, offset + kSectorSize}))
      zero_sectors.insert({sector, sector + 1});
  }
  co_return zero_sectors;
}

}  // namespace

Task<> run_zero_sector_scan(Environment environment, const MonitoredDisk& disk, DiskLayout layout,
                            MetadataStore& store) {
  PageArea& area = store.get_page_area();
  const auto needs_sectors = [&] {
    return store.get_index().get_live_bytes() > store.get_unit_size() * kShardTableLevel &&
           area.get_needed_quota() > area.get_quota();
  };
  // Format 1 uses the end of the data area last.
  for (uint64_t end_sector = layout.data_sector_count; !area.is_allocation_enabled();) {
    if (needs_sectors()) area.raise_quota(kInfinity);
    if (!needs_sectors() || end_sector == 0) {
      co_await area.get_quota_condition().wait();
      continue;
    }
    const Range sectors{end_sector - std::min(end_sector, kScanStepSectorCount), end_sector};
    end_sector = sectors.begin;
    area.add_zero_sectors(
        co_await find_zero_sectors(disk, store.get_sector_log(), layout.data_offset, sectors));
    if (end_sector == 0)
      environment.logger.warn("the disk log is full, and the data area has no further unwritten sectors");
  }
}

}  // namespace gyrefs::block
