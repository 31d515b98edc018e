#include "fuse/caller/submissions.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

#include "base/range.h"
#include "base/types.h"
#include "fuse/caller/ring_reader.h"
#include "fuse/channel/kernel_features.h"

namespace gyrefs::fuse {
namespace {

constexpr uint32_t kPlacementFlags = RWF_APPEND | kNoAppendFlag;
// The default of fs.aio-max-nr.
constexpr uint64_t kMaxControlBlockCount = 65536;
// Opcodes of Linux 6.15, which older headers lack.
constexpr uint8_t kRingFixedVectorRead = 60;
constexpr uint8_t kRingFixedVectorWrite = 61;
// Bounds the memory and the time of one inspection. The largest queue has 4 MiB.
constexpr uint64_t kMaxRingBytes = 16 * kMiB;
// The word with the tail of a submission queue whose head is padded to 64 bytes.
constexpr size_t kPaddedTailIndex = 16;

// The mappings of the io_uring instances of one process.
struct RingMappings {
  std::vector<RingMapping> entry_arrays;
  // Each begins with the head and the tail of the submission queue. Older kernels pad them, so the second
  // word is 0 there.
  std::vector<RingMapping> headers;
  bool is_kernel_thread = false;
};

// Returns the first `count` pointers or sizes at `address`, or as many as are readable.
Result<std::vector<uint64_t>> read_words(const CallerThread& thread, uint64_t address, size_t count,
                                         bool has_32_bit_pointers) {
  if (!has_32_bit_pointers) return thread.read_array<uint64_t>(address, count);
  ASSIGN_OR_RETURN(const auto words, thread.read_array<uint32_t>(address, count));
  return std::vector<uint64_t>(words.begin(), words.end());
}

Result<RingMappings> find_ring_mappings(const CallerThread& thread) {
  ASSIGN_OR_RETURN(const std::string table, thread.read_file("maps"));
  RingMappings mappings{.is_kernel_thread = table.empty()};
  uint64_t total_size = 0;
  for (const absl::string_view line : absl::StrSplit(table, '\n')) {
    if (!absl::EndsWith(line, " anon_inode:[io_uring]")) continue;
    // BEGIN-END PERMISSIONS OFFSET DEVICE INODE ...
    const std::vector<absl::string_view> fields = absl::StrSplit(line, ' ');
    const std::pair<absl::string_view, absl::string_view> bounds = absl::StrSplit(fields[0], '-');
    Range range;
    uint64_t offset = 0;
    uint64_t inode_number = 0;
    if (!absl::SimpleHexAtoi(bounds.first, &range.begin) || !absl::SimpleHexAtoi(bounds.second, &range.end) ||
        !absl::SimpleHexAtoi(fields[2], &offset) || !absl::SimpleAtoi(fields[4], &inode_number)) {
      return make_error(EPROTO, "unknown format of /proc/TID/maps");
    }
    const RingMapping mapping{range.begin, range.get_length(), offset, inode_number};
    if (offset == IORING_OFF_SQ_RING) mappings.headers.push_back(mapping);
    if (offset != IORING_OFF_SQES || total_size + range.get_length() > kMaxRingBytes) continue;
    total_size += range.get_length();
    mappings.entry_arrays.push_back(mapping);
  }
  return mappings;
}

std::optional<Submission> decode_ring_entry(const io_uring_sqe& entry, Direction direction) {
  const bool is_read = direction == Direction::kRead;
  const bool is_vector = entry.opcode == (is_read ? IORING_OP_READV : IORING_OP_WRITEV) ||
                         entry.opcode == (is_read ? kRingFixedVectorRead : kRingFixedVectorWrite);
  if (!is_vector && entry.opcode != (is_read ? IORING_OP_READ : IORING_OP_WRITE) &&
      entry.opcode != (is_read ? IORING_OP_READ_FIXED : IORING_OP_WRITE_FIXED)) {
    return {};
  }
  const bool selects_buffer = (entry.flags & IOSQE_BUFFER_SELECT) != 0;
  return Submission{.descriptor = (entry.flags & IOSQE_FIXED_FILE) != 0 ? std::optional<int>() : entry.fd,
                    .offset = entry.off,
                    .address = selects_buffer ? 0 : entry.addr,
                    .length = selects_buffer ? UINT32_MAX : entry.len,
                    .is_vector = is_vector && !selects_buffer,
                    .flags = static_cast<uint32_t>(entry.rw_flags) & kPlacementFlags};
}

void decode_ring_entries(std::span<const io_uring_sqe> entries, Direction direction, bool has_32_bit_pointers,
                         std::vector<Submission>& submissions) {
  const bool has_links = std::ranges::any_of(entries, [](const io_uring_sqe& entry) {
    return (entry.flags & (IOSQE_IO_LINK | IOSQE_IO_HARDLINK | IOSQE_IO_DRAIN)) != 0;
  });
  for (const io_uring_sqe& entry : entries) {
    std::optional<Submission> submission = decode_ring_entry(entry, direction);
    if (!submission) continue;
    submission->is_deferred = has_links;
    submission->has_32_bit_pointers = has_32_bit_pointers;
    submissions.push_back(*submission);
  }
}

}  // namespace

std::optional<Submission> decode_system_call(const SystemCall& call, Direction direction) {
  const auto is_call = [&](int64_t read_number, int64_t write_number) {
    return call.number == (direction == Direction::kRead ? read_number : write_number);
  };
  const bool has_flags = is_call(SYS_preadv2, SYS_pwritev2);
  const bool is_vector = has_flags || is_call(SYS_readv, SYS_writev) || is_call(SYS_preadv, SYS_pwritev);
  const bool has_offset = has_flags || is_call(SYS_pread64, SYS_pwrite64) || is_call(SYS_preadv, SYS_pwritev);
  if (!is_vector && !has_offset && !is_call(SYS_read, SYS_write)) return {};
  return Submission{.descriptor = static_cast<int>(call.arguments[0]),
                    .offset = has_offset ? call.arguments[3] : Submission::kFilePosition,
                    .address = call.arguments[1],
                    .length = is_vector ? static_cast<uint32_t>(call.arguments[2]) : call.arguments[2],
                    .is_vector = is_vector,
                    .flags = has_flags ? static_cast<uint32_t>(call.arguments[5]) & kPlacementFlags : 0,
                    .has_32_bit_pointers = call.has_32_bit_pointers};
}

Result<std::vector<Submission>> read_libaio_submissions(const CallerThread& thread, const SystemCall& call,
                                                        Direction direction) {
  ASSIGN_OR_RETURN(const auto addresses,
                   read_words(thread, call.arguments[2], std::min(call.arguments[1], kMaxControlBlockCount),
                              call.has_32_bit_pointers));
  std::vector<iovec> sources;
  sources.reserve(addresses.size());
  for (const uint64_t address : addresses)
    sources.push_back(CallerThread::make_buffer(address, sizeof(iocb)));
  // The kernel also stops at the first unreadable block.
  ASSIGN_OR_RETURN(const auto blocks, thread.read_elements<iocb>(sources, sources.size()));

  const bool is_read = direction == Direction::kRead;
  std::vector<Submission> submissions;
  for (const iocb& block : blocks) {
    const bool is_vector = block.aio_lio_opcode == (is_read ? IOCB_CMD_PREADV : IOCB_CMD_PWRITEV);
    if (!is_vector && block.aio_lio_opcode != (is_read ? IOCB_CMD_PREAD : IOCB_CMD_PWRITE)) continue;
    submissions.push_back({.descriptor = static_cast<int>(block.aio_fildes),
                           .offset = static_cast<uint64_t>(block.aio_offset),
                           .address = block.aio_buf,
                           .length = block.aio_nbytes,
                           .is_vector = is_vector,
                           .flags = static_cast<uint32_t>(block.aio_rw_flags) & kPlacementFlags,
                           .has_32_bit_pointers = call.has_32_bit_pointers});
  }
  return submissions;
}

Result<RingContents> read_ring_submissions(const CallerThread& thread, Direction direction) {
  ASSIGN_OR_RETURN(const RingMappings mappings, find_ring_mappings(thread));
  RingContents contents{.is_kernel_thread = mappings.is_kernel_thread};
  RingReader reader(thread);
  for (const RingMapping& mapping : mappings.entry_arrays) {
    ASSIGN_OR_RETURN(const auto entries,
                     reader.read_elements<io_uring_sqe>(mapping, mapping.size / sizeof(io_uring_sqe)));
    contents.has_entries |= !entries.empty();
    contents.has_unreadable_queue |= entries.empty();
    // The kernel maps the queue of a 64-bit process at a high address.
    decode_ring_entries(entries, direction, mapping.address <= UINT32_MAX, contents.submissions);
  }
  for (const RingMapping& mapping : mappings.headers) {
    ASSIGN_OR_RETURN(const auto counters, reader.read_elements<uint32_t>(mapping, kPaddedTailIndex + 1));
    if (counters.empty()) continue;
    // During the first submission to a padded queue, the first two words are both 0.
    contents.is_submitting |= counters[0] != counters[1] || (counters[1] == 0 && counters.back() != 0);
  }
  return contents;
}

Result<std::vector<iovec>> read_buffer_list(const CallerThread& thread, const Submission& submission) {
  if (submission.address == 0 || submission.get_buffer_count() > IOV_MAX) return make_error(EFAULT);
  std::vector buffers{CallerThread::make_buffer(submission.address, submission.length)};
  if (submission.is_vector) {
    ASSIGN_OR_RETURN(const auto words, read_words(thread, submission.address, 2 * submission.length,
                                                  submission.has_32_bit_pointers));
    if (words.size() < 2 * submission.length) return make_error(EFAULT);
    buffers.clear();
    for (size_t index = 0; index < words.size(); index += 2)
      buffers.push_back(CallerThread::make_buffer(words[index], words[index + 1]));
  }
  // MAX_RW_COUNT of the kernel.
  size_t available_size = INT_MAX / getpagesize() * getpagesize();
  for (iovec& buffer : buffers) {
    buffer.iov_len = std::min(buffer.iov_len, available_size);
    available_size -= buffer.iov_len;
  }
  return buffers;
}

}  // namespace gyrefs::fuse
