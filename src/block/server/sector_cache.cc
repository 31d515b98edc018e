#include "block/server/sector_cache.h"

namespace gyrefs::block {

Task<Result<BufferList>> SectorCache::read(Range range) {
  std::vector<std::shared_ptr<Entry>> entries;
  for (uint64_t offset = range.begin; offset < range.end; offset = entries.back()->range.end) {
    entries.push_back(find_or_load_entry({offset, range.end}));
  }
  while (size_ > environment_.config.block_server_cache_size) {
    remove_entry(entries_by_end_.find(recency_order_.front().range.end));
  }
  BufferList slices;
  for (const std::shared_ptr<Entry>& entry : entries) {
    co_await entry->loaded.wait();
    CO_RETURN_IF_ERROR(entry->contents);
    if (++entry->read_count == kZeroCopyReadCount) entry->contents->enable_zero_copy();
    const Range overlap = range.intersect(entry->range);
    slices.push_back(entry->contents->get_slice(overlap.begin - entry->range.begin, overlap.get_length()));
  }
  co_return slices;
}

Task<Result<Buffer>> SectorCache::read_uncached(Range range) {
  const Semaphore::Permit permit = co_await read_budget_.acquire(range.get_length());
  environment_.metrics.get_counter("data_area_read_bytes") += range.get_length();
  co_return co_await data_area_.read(range.begin, range.get_length());
}

void SectorCache::invalidate(Range range) {
  auto entry = entries_by_end_.upper_bound(range.begin);
  while (entry != entries_by_end_.end() && entry->second->range.overlaps(range)) entry = remove_entry(entry);
}

std::shared_ptr<SectorCache::Entry> SectorCache::find_or_load_entry(Range range) {
  auto found = entries_by_end_.upper_bound(range.begin);
  if (found == entries_by_end_.end() || found->second->range.begin > range.begin) {
    if (found != entries_by_end_.end()) range.end = std::min(range.end, found->second->range.begin);
    found = entries_by_end_.emplace_hint(found, range.end, std::make_shared<Entry>());
    found->second->range = range;
    size_ += range.get_length();
    tasks_.spawn(load_entry(found->second));
  }
  found->second->unlink();
  recency_order_.push_back(*found->second);
  return found->second;
}

Task<> SectorCache::load_entry(std::shared_ptr<Entry> entry) {
  entry->contents = co_await read_uncached(entry->range);
  if (!entry->contents.ok()) invalidate(entry->range);
  entry->loaded.set();
}

SectorCache::Entries::iterator SectorCache::remove_entry(Entries::iterator entry) {
  size_ -= entry->second->range.get_length();
  entry->second->unlink();
  return entries_by_end_.erase(entry);
}

}  // namespace gyrefs::block
