#include "fuse/requests/shared_mappings.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "runtime/combinators.h"

namespace gyrefs::fuse {
namespace {

// Bounds the time for which a SETATTR is expected, and for which it waits for dirty pages.
constexpr Duration kTruncationTimeout = 2s;
// A file without a change for this long is taken to have no writer.
constexpr Duration kRecentChangeAge = 60s;
// Until its SETATTR, a truncation may wait for the inode lock of a thread that waits for a page.
constexpr Duration kMaxEarlyReadDelay = 50ms;
constexpr Duration kFullQueuePollInterval = 1ms;

// SYS_openat2 is newer than the oldest supported headers.
constexpr int kOpenat2CallNumber = 437;
constexpr std::array kTruncatingCalls{
#ifdef SYS_open
    SYS_open,     SYS_creat,
#endif
    SYS_truncate, SYS_ftruncate, SYS_openat, SYS_open_by_handle_at, kOpenat2CallNumber};

bool is_truncation(const Request& request) {
  return request.has_opcode(FUSE_SETATTR) &&
         (request.get_argument<fuse_setattr_in>().valid & FATTR_SIZE) != 0;
}

// True if the kernel has kept dirty pages of `writable_id` that must precede `request`.
bool needs_writeback(const Request& request, NodeId writable_id) {
  if (writable_id == 0) return false;
  // It writes back only the pages of the request's own id.
  if (request.has_opcode(FUSE_READ, FUSE_COPY_FILE_RANGE, FUSE_LSEEK, FUSE_FSYNC))
    return writable_id != request.node->id;
  // An extension would turn the stores beyond the end of the file into data.
  const uint64_t size = request.node->get_attributes().size;
  return size % getpagesize() != 0 &&
         (request.has_opcode(FUSE_FALLOCATE) ||
          (request.has_opcode(FUSE_WRITE) && request.get_argument<fuse_write_in>().offset > size));
}

}  // namespace

// Without FOPEN_KEEP_CACHE, each open drops the pages of the node id. PageCacheTracker relies on that.
Task<uint32_t> SharedMappings::choose_open_flags(const Request& request, NodeReference node, uint32_t flags) {
  constexpr uint32_t kDirectFlags = FOPEN_DIRECT_IO | FOPEN_PARALLEL_DIRECT_WRITES;
  const fs::Attributes attributes = node->get_attributes();
  if (device_->has_writable_mappings() || (flags & (O_ACCMODE | O_DIRECT | kExecutionOpenFlag)) != O_RDONLY ||
      attributes.size == 0)
    co_return kDirectFlags;
  // A mapping needs cached reads here. They would make each append wait for the splice barrier.
  if (attributes.content_time + kRecentChangeAge.count() < environment_.runtime.get_wall_time()) co_return 0;
  const Result<bool> may_have_writer =
      co_await node_.call(request.deadline, &fs::FileSystem::may_have_writer, attributes.inode);
  co_return may_have_writer.value_or(true) ? kDirectFlags : 0;
}

ExactSizePin SharedMappings::register_file(KernelNode& node, uint32_t flags) const {
  if (!device_->has_writable_mappings() || (flags & O_ACCMODE) != O_RDWR) return nullptr;
  if (node.mapping.files.is_empty()) node.mapping.incarnation = kNoIncarnation;
  return node.mapping.files.add_pin();
}

bool SharedMappings::has_expired_mapping(const KernelNode& node) const {
  return !node.mapping.failure.ok() ||
         (node.mapping.has_writable_pages() && node.mapping.incarnation != node_.get_incarnation());
}

Task<Status> SharedMappings::prepare_page_read(const Request& request, bool is_writable) {
  CO_RETURN_IF_ERROR(co_await synchronize_stores(request));
  MappingState& mapping = request.node->mapping;
  if (is_writable && mapping.incarnation == kNoIncarnation) mapping.incarnation = node_.get_incarnation();
  co_return Status();
}

Task<bool> SharedMappings::has_shared_mapping(const Request& request) {
  const auto search_mappings =
      [inode = std::to_string(request.inode)](const CallerThread& thread) -> Result<bool> {
    ASSIGN_OR_RETURN(const std::string table, thread.read_file("maps"));
    for (const absl::string_view line : absl::StrSplit(table, '\n')) {
      // BEGIN-END PERMISSIONS OFFSET DEVICE INODE PATH
      const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 5));
      if (fields.size() > 4 && fields[1].ends_with('s') && fields[4] == inode) return true;
    }
    return false;
  };
  co_return (co_await calls_.inspect_sender(request.header, kTruncationTimeout, search_mappings))
      .value_or(true);
}

bool SharedMappings::affects_request(const Request& request) const {
  if (!device_->has_writable_mappings() || request.is_from_agent || request.slot != nullptr) return false;
  return is_truncation(request) || request.node->mapping.has_writable_pages() ||
         queue_.has_pages(request.inode) || pages_.get_writable_node(request.inode) != 0 ||
         early_blocks_.contains(request.header.pid);
}

Task<Result<PageReadBlock>> SharedMappings::prepare_request(const Request& request) {
  const auto early_block = early_blocks_.extract(request.header.pid);
  if (needs_writeback(request, pages_.get_writable_node(request.inode))) {
    const PageReadBlock block = pages_.block_writable_reads(request.inode, Duration::zero());
    if (!co_await block->invalidated.wait_until(request.deadline))
      co_return make_error(EIO, "the writeback of a shared mapping timed out");
  }
  if (request.is_capability_check() && request.node->mapping.has_writable_pages())
    CO_RETURN_IF_ERROR(co_await prepare_truncation(request));
  PageReadBlock block;
  if (is_truncation(request)) {
    // The kernel sends no dirty page until this request is answered.
    block = pages_.block_writable_reads(request.inode, environment_.config.operation_timeout);
    const TimePoint deadline = environment_.runtime.get_time() + kTruncationTimeout;
    if (!co_await block->invalidated.wait_until(std::min(deadline, request.deadline))) {
      environment_.count_event("interrupted_truncation_count");
      co_return make_error(EINTR, "the truncation prevents the writeback of a shared mapping");
    }
  }
  if (request.has_opcode(FUSE_READ, FUSE_COPY_FILE_RANGE, FUSE_LSEEK, FUSE_GETATTR, FUSE_SETATTR))
    CO_RETURN_IF_ERROR(co_await wait_for_earlier_stores(request));
  co_return block;
}

Task<Status> SharedMappings::synchronize_stores(const Request& request) {
  CO_RETURN_IF_ERROR(co_await wait_for_earlier_stores(request));
  co_return request.node->mapping.failure;
}

// `request` may precede a truncation, whose thread holds no lock yet. So the dirty pages can still be
// written.
Task<Status> SharedMappings::prepare_truncation(const Request& request) {
  const Result<SystemCall> call = co_await calls_.get_path_system_call(request);
  if (call.ok() && !call->has_no_user_code && std::ranges::count(kTruncatingCalls, call->number) == 0)
    co_return Status();
  const PageReadBlock block = pages_.block_writable_reads(request.inode, kMaxEarlyReadDelay);
  if (!co_await block->invalidated.wait_until(request.deadline))
    co_return make_error(EIO, "the writeback before a truncation timed out");
  early_blocks_[request.header.pid] = block;
  tasks_.spawn(expire_early_block(request.header.pid, block));
  co_return Status();
}

Task<> SharedMappings::expire_early_block(uint32_t thread_id, std::weak_ptr<void> block) {
  co_await environment_.runtime.sleep_for(kTruncationTimeout);
  const auto entry = early_blocks_.find(thread_id);
  if (entry != early_blocks_.end() && entry->second == block.lock()) early_blocks_.erase(entry);
}

Task<Status> SharedMappings::wait_for_earlier_stores(const Request& request) {
  if (co_await queue_.wait_for_pages(request.inode, request.deadline)) co_return Status();
  co_return make_error(EIO, "the writeback of a shared mapping timed out");
}

Task<> SharedMappings::serve_writeback(Request request) {
  Runtime& runtime = environment_.runtime;
  while (queue_.is_full() && runtime.get_time() < device_->get_shared_state()->get_lease_end())
    co_await runtime.sleep_for(kFullQueuePollInterval);
  const auto input = request.get_argument<fuse_write_in>();
  KernelNode& node = *request.node;
  const Result<fs::FileHandle> file = files_.find_handle(input.fh);
  Status status = file.status();
  if (has_expired_mapping(node)) status = make_error(EIO, "the dirty pages predate an expulsion");
  // The kernel refuses the reply if the supervisor has failed the request. The pages are then dropped
  // already, and their token may be gone. Otherwise no invalidation can end before they are queued.
  const Reply reply = status.ok() ? make_reply(fuse_write_out{.size = input.size}) : Reply(status);
  if (!device_->send_reply(request.header.unique, reply).ok())
    status = make_error(EIO, "the lease has ended before the daemon received the dirty pages");
  environment_.metrics.get_counter("writeback_bytes") += input.size;
  if (!status.ok()) co_return queue_.report_failure(node, input.offset, status);
  // The kernel's size can be too high after another node's truncation.
  const uint64_t size = Range{input.offset, node.get_attributes().size}.get_length();
  if (size > 0) {
    queue_.add_pages(request.node, *file, input.offset,
                     request.write_data.get_slice(0, std::min<uint64_t>(size, input.size)));
  }
}

Task<bool> SharedMappings::write_back_pages(InodeId inode, Range range) {
  const bool has_writable_pages = pages_.get_writable_node(inode) != 0;
  if (has_writable_pages) co_await pages_.invalidate_pages(inode, range);
  co_await queue_.wait_for_pages(inode);
  co_return has_writable_pages;
}

}  // namespace gyrefs::fuse
