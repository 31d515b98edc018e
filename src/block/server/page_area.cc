#include "block/server/page_area.h"

#include "base/check.h"

namespace gyrefs::block {

PageArea::PageArea(const Environment& environment, Disk& disk, const DiskLayout& layout, DiskLog& log,
                   SectorLog& sector_log, SectorAllocator& allocator)
    : environment_(environment),
      disk_(disk),
      data_offset_(layout.data_offset),
      work_area_sector_count_(layout.get_work_area_sector_count()),
      log_(log),
      sector_log_(sector_log),
      allocator_(allocator),
      cache_(environment, {.capacity = environment.config.block_server_cache_size / 16},
             [this](uint64_t, Range bytes) { return read_bytes(bytes); }),
      tasks_(environment.tasks) {
  tasks_.spawn(run_releases());
}

bool PageArea::occupy_sectors(const PageDescriptor& page) {
  if (!allocator_.occupy_all(page.sectors)) return false;
  used_count_ += page.get_sector_count();
  quota_ = std::max(quota_, used_count_);
  return true;
}

void PageArea::enable_allocation() {
  if (!private_allocator_) return;
  for (const Range& run : private_allocator_->allocate(private_allocator_->get_free_count()))
    allocator_.free(run);
  private_allocator_.reset();
  log_.get_progress_condition().notify_all();
}

void PageArea::add_unused_sectors(const RangeSet& sectors) {
  if (!private_allocator_) return;
  for (const Range& run : sectors.get_ranges()) {
    for (const Range& part : allocator_.occupy_free_parts(run)) private_allocator_->free(part);
  }
}

bool PageArea::allocate_sectors(PageDescriptor& page) {
  if (page.get_sector_count() > get_spare_count()) return false;
  const std::vector<Range> runs = get_allocator().allocate(page.get_sector_count());
  page.sectors.assign(runs.begin(), runs.end());
  used_count_ += page.get_sector_count();
  return true;
}

void PageArea::release_sectors(std::span<const Range> runs) {
  for (const Range& sectors : runs) releases_.push_back({log_.get_end(), sectors});
  if (!runs.empty()) release_queued_.notify_all();
}

Task<> PageArea::wait_for_releases() {
  const uint64_t position = log_.get_end();
  while (!releases_.empty() && releases_.front().position <= position)
    co_await log_.get_progress_condition().wait();
}

Task<> PageArea::run_releases() {
  constexpr int kMaxCountPerTurn = 4096;
  while (true) {
    while (releases_.empty()) co_await release_queued_.wait();
    const uint64_t position = releases_.front().position;
    if (GYREFS_GUARD(page_release_durability)) co_await log_.wait_until_durable(position);
    for (int count = 0;
         count < kMaxCountPerTurn && !releases_.empty() && releases_.front().position <= position; ++count) {
      get_allocator().free(releases_.front().sectors);
      used_count_ -= releases_.front().sectors.get_length();
      releases_.pop_front();
    }
    log_.get_progress_condition().notify_all();
    co_await environment_.runtime.yield();
  }
}

Range PageArea::get_byte_range(Range sectors) const {
  return {data_offset_ + sectors.begin * kSectorSize, data_offset_ + sectors.end * kSectorSize};
}

Task<Status> PageArea::write_page(const PageDescriptor& page, std::string_view bytes) {
  for (const Range& sectors : page.sectors) {
    const Range range = get_byte_range(sectors);
    const Buffer part = Buffer::allocate_zeroed(range.get_length());
    bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(part.data()), part.size()));
    // The sector log may still hold rows that were trimmed from these sectors.
    if (GYREFS_GUARD(page_write_back)) co_await sector_log_.write_back_range(range);
    CO_RETURN_IF_ERROR(co_await disk_.write(range.begin, part));
  }
  co_return Status();
}

Task<Result<RangeCache::Blocks>> PageArea::read_bytes(Range bytes) {
  environment_.metrics.get_counter("metadata_page_read_bytes") += bytes.get_length();
  CO_ASSIGN_OR_RETURN(Buffer sectors, co_await disk_.read(bytes.begin, bytes.get_length()));
  co_return RangeCache::Blocks{std::move(sectors)};
}

Task<PageHandle> PageArea::read_page(const PageDescriptor& page, bool use_cache) {
  const auto invalidate_cache = [&] { cache_.invalidate(page.digest, kWholeRange); };
  if (!use_cache) invalidate_cache();
  BufferList parts;
  for (const Range& sectors : page.sectors) {
    const Result<BufferList> buffers = co_await cache_.read(page.digest, get_byte_range(sectors));
    if (buffers.ok()) parts.insert(parts.end(), buffers->begin(), buffers->end());
  }
  if (!use_cache || !last_contents_ || page != last_page_) {
    last_contents_ = PageContents::decode(page, concatenate_buffers(parts));
    last_page_ = page;
  }
  if (!last_contents_ || !use_cache) invalidate_cache();
  co_return last_contents_;
}

uint64_t PageArea::get_needed_quota() const {
  if (2 * (quota_ - used_count_) >= needed_spare_count_) return quota_;
  return std::max(quota_, used_count_ + needed_spare_count_);
}

void PageArea::record_quota_report() {
  quota_at_request_ = get_needed_quota() > quota_ ? std::optional(quota_) : std::nullopt;
}

void PageArea::raise_quota(uint64_t sector_count) {
  const uint64_t quota = std::min({sector_count, get_needed_quota(), used_count_ + get_free_count()});
  if (quota <= quota_) return;
  quota_ = quota;
  quota_changed_.notify_all();
  log_.get_progress_condition().notify_all();
}

void PageArea::accept_grant(uint64_t sector_count) {
  // A lower `sector_count` is from a leader that has not received the request.
  if (quota_at_request_ && sector_count >= *quota_at_request_)
    is_request_refused_ = sector_count == *quota_at_request_;
  const uint64_t previous_quota = quota_;
  raise_quota(sector_count);
  if (quota_ > previous_quota) taken_reserve_count_ = 0;
}

void PageArea::take_reserve(uint64_t sector_count) {
  const uint64_t previous_quota = quota_;
  raise_quota(std::min({sector_count, quota_ + work_area_sector_count_ - taken_reserve_count_,
                        used_count_ + Range{work_area_sector_count_, get_free_count()}.get_length()}));
  taken_reserve_count_ += quota_ - previous_quota;
}

void PageArea::set_demand(uint64_t needed_count, uint64_t max_count) {
  GYREFS_CHECK(needed_count <= max_count);
  needed_spare_count_ = needed_count;
  if (needed_count == 0) {
    taken_reserve_count_ = 0;
    is_request_refused_ = false;
  }
  // Half of the limit stays, so that the leader is not told of each page that is freed.
  const bool is_excessive = quota_ - used_count_ > max_count;
  if (is_excessive) quota_ = used_count_ + max_count / 2;
  if (is_excessive || get_needed_quota() > quota_) quota_changed_.notify_all();
}

}  // namespace gyrefs::block
