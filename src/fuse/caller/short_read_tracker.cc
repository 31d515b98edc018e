#include "fuse/caller/short_read_tracker.h"

#include <algorithm>
#include <functional>

#include "base/checksum.h"

namespace gyrefs::fuse {
namespace {

// A call of a worker of io_uring leaves an element that no request matches.
constexpr size_t kMaxShortReadCount = 8192;

uint64_t compute_prefix_checksum(const BufferList& data, uint64_t size) {
  uint64_t checksum = 0;
  for (const Buffer& buffer : data) {
    const uint64_t part_size = std::min<uint64_t>(size, buffer.size());
    checksum = compute_crc64(buffer.data(), part_size, checksum);
    size -= part_size;
  }
  return checksum;
}

bool is_continued_by(uint32_t thread_id, const Transfer& transfer, const ShortReadTracker::ShortRead& read) {
  return read.thread_id == thread_id && read.range.end == transfer.offset &&
         read.sizes.contains(Range{transfer.size, transfer.size + 1});
}

}  // namespace

bool ShortReadTracker::ShortRead::is_prefix_of(const BufferList& data) const {
  return get_total_size(data) >= range.get_length() &&
         compute_prefix_checksum(data, range.get_length()) == checksum;
}

void ShortReadTracker::record_short_read(uint32_t thread_id, const Transfer& transfer, uint64_t offset,
                                         const BufferList& data, uint64_t max_buffer_count) {
  const Range range{offset, offset + get_total_size(data)};
  const uint64_t missing_size = transfer.offset + transfer.size - range.end;
  const bool may_be_longer = transfer.limit.can_be_filled_by(transfer.size, max_buffer_count);
  if (reads_.size() == kMaxShortReadCount) reads_.pop_front();
  reads_.push_back({.thread_id = thread_id,
                    .range = range,
                    .checksum = compute_prefix_checksum(data, range.get_length()),
                    .sizes = {missing_size, may_be_longer ? kInfinity : missing_size + 1}});
}

bool ShortReadTracker::may_continue_read(uint32_t thread_id, const Transfer& transfer) const {
  return std::ranges::any_of(reads_, std::bind_front(is_continued_by, thread_id, std::cref(transfer)));
}

std::vector<ShortReadTracker::ShortRead> ShortReadTracker::take_continued_reads(uint32_t thread_id,
                                                                                const Transfer& transfer) {
  const auto is_continued = std::bind_front(is_continued_by, thread_id, std::cref(transfer));
  std::vector<ShortRead> matches;
  std::ranges::copy_if(reads_, std::back_inserter(matches), is_continued);
  if (!matches.empty()) reads_.erase(std::ranges::find_if(reads_, is_continued));
  return matches;
}

}  // namespace gyrefs::fuse
