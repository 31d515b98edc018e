#include "fuse/requests/write_prefetcher.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>

#include "fuse/caller/block_time_reader.h"
#include "runtime/linux/clocks.h"

namespace gyrefs::fuse {
namespace {

// The delay between two inspections of a thread grows with the time since its last write.
constexpr Duration kMinInspectionDelay = 1ms;
constexpr Duration kMaxInspectionDelay = 256ms;
// Bounds an inspection or a copy, which the application can block.
constexpr Duration kInspectionTimeout = 1s;
// No thread waits for the inode lock this long after the last extension, so the prefetched writes are
// dropped.
constexpr Duration kIdleTimeout = 1s;

BlockingThreadPool::QueueId get_prefetch_queue(uint32_t user_id) {
  return BlockingThreadPool::kFirstPrefetchQueue + user_id;
}

bool has_queued_write(const auto& writers) {
  return std::ranges::any_of(writers,
                             [](const auto& entry) { return entry.second->queued_write.has_value(); });
}

using Findings = std::vector<Result<std::optional<QueuedWrite>>>;

// Returns the result of find_queued_write for each of `thread_ids`. `has_backlog` is true if other writes
// await their prefetch.
Result<Findings> find_queued_writes(InodeId inode, const std::vector<uint32_t>& thread_ids, bool has_backlog,
                                    const CallerThread& observer) {
  const auto get_thread = [&](size_t index) {
    return observer.get_other_thread(thread_ids[index], IdNamespace::kDaemon);
  };
  Findings findings;
  std::vector<size_t> write_indices;
  for (size_t index = 0; index < thread_ids.size(); ++index) {
    findings.push_back(find_queued_write(get_thread(index), inode));
    if (findings.back().ok() && findings.back()->has_value()) write_indices.push_back(index);
  }
  if (write_indices.size() < 2 && !has_backlog) return findings;
  BlockTimeReader reader;
  for (const size_t index : write_indices) {
    TimePoint& block_time = findings[index]->value().block_time;
    block_time = std::min(block_time, reader.read_block_time(get_thread(index)).value_or(block_time));
  }
  return findings;
}

}  // namespace

Result<std::optional<QueuedWrite>> find_queued_write(const CallerThread& thread, InodeId inode) {
  ASSIGN_OR_RETURN(const std::optional<SystemCall> call, thread.find_system_call());
  const std::optional<Submission> submission =
      call ? decode_system_call(translate_i386_call(thread, *call), Direction::kWrite) : std::nullopt;
  if (!submission || !submission->descriptor || (submission->flags & RWF_APPEND) != 0) return std::nullopt;
  QueuedWrite write{.offset = submission->offset, .block_time = get_boot_time()};
  ASSIGN_OR_RETURN(write.buffers, read_buffer_list(thread, *submission));
  for (const iovec& buffer : write.buffers) write.size += buffer.iov_len;
  if (write.size < WritePrefetcher::kMinWriteSize || write.size > WritePrefetcher::kMaxWriteSize)
    return std::nullopt;
  // Such a thread has the inode lock, and waits for the reply to its request.
  if (absl::StrContains(thread.read_file("wchan").value_or(""), "request")) return std::nullopt;
  ASSIGN_OR_RETURN(const uint64_t inode_number, thread.get_inode_number(*submission->descriptor));
  if (inode_number != inode) return std::nullopt;
  if (write.offset == Submission::kFilePosition) {
    ASSIGN_OR_RETURN(const std::string text,
                     thread.read_file(absl::StrCat("fdinfo/", *submission->descriptor)));
    write.offset = find_labelled_number(text, "pos:").value_or(0);
  }
  return write;
}

void WritePrefetcher::add_writer(const Request& request, NodeId node_id, uint64_t file_number,
                                 fs::FileHandle file) {
  std::shared_ptr<FileState>& state = files_[node_id];
  if (state == nullptr) state = std::make_shared<FileState>();
  std::shared_ptr<Writer>& writer = state->writers[request.header.pid];
  if (writer == nullptr) {
    writer = std::make_shared<Writer>();
    writer->last_write_time = writer->idle_start_time = environment_.runtime.get_time();
  }
  writer->thread_id = request.header.pid;
  writer->user_id = request.header.uid;
  writer->file_number = file_number;
  writer->file = file;
}

void WritePrefetcher::forget_file(NodeId node_id, uint64_t file_number) {
  const auto state = files_.find(node_id);
  if (state == files_.end()) return;
  std::erase_if(state->second->writers,
                [&](const auto& entry) { return entry.second->file_number == file_number; });
  if (state->second->writers.empty()) files_.erase(state);
}

Task<Status> WritePrefetcher::run_write(const Request& request, fs::FileHandle file, bool may_extend,
                                        Task<Status> write) {
  const auto input = request.get_argument<fuse_write_in>();
  add_writer(request, request.header.nodeid, input.fh, file);
  const std::shared_ptr<FileState> state = files_.at(request.header.nodeid);
  const std::shared_ptr<Writer> writer = state->writers.at(request.header.pid);
  writer->has_request = true;
  writer->last_offset = input.offset;
  // The kernel has chosen the mode of the lock before the wait, however far the size has risen since.
  may_extend |= has_queued_write(state->writers);
  if (may_extend) {
    if (state->extension_count++ == 0) begin_burst(*state);
    state->extension_started.notify_all();
    if (state->writers.size() > 1 && environment_.config.write_prefetch_size > 0 &&
        !std::exchange(state->has_search_task, true))
      tasks_.spawn(search_writers(request.inode, state));
  }
  const absl::Cleanup end_write = [&] {
    writer->has_request = false;
    writer->drop_queued_write();
    writer->last_write_time = writer->idle_start_time = environment_.runtime.get_time();
    writer->inspection_time = writer->last_write_time + kMinInspectionDelay;
    if (!may_extend) return;
    --state->extension_count;
    state->extension_end_time = writer->last_write_time;
  };
  co_return co_await write;
}

// After a barrier, all ranks write at once, however long each has been idle. One that misses a whole burst
// has probably stopped writing.
void WritePrefetcher::begin_burst(FileState& state) const {
  if (has_queued_write(state.writers)) return;
  const TimePoint now = environment_.runtime.get_time();
  for (const auto& [thread_id, writer] : state.writers) {
    if (state.has_search_task && writer->idle_start_time != writer->last_write_time) continue;
    writer->idle_start_time = now;
    writer->inspection_time = now + kMinInspectionDelay;
  }
}

Task<> WritePrefetcher::search_writers(InodeId inode, std::shared_ptr<FileState> state) {
  Runtime& runtime = environment_.runtime;
  while (state->extension_count > 0 ||
         co_await state->extension_started.wait_until(state->extension_end_time + kIdleTimeout)) {
    // A user can block only the inspections of its own threads.
    std::map<uint32_t, std::vector<std::shared_ptr<Writer>>> due_writers;
    TimePoint next_time = runtime.get_time() + kMaxInspectionDelay;
    for (const auto& [thread_id, writer] : state->writers) {
      if (writer->has_request || writer->queued_write) continue;
      if (writer->inspection_time <= runtime.get_time()) due_writers[writer->user_id].push_back(writer);
      next_time = std::min(next_time, writer->inspection_time);
    }
    for (auto& [user_id, writers] : due_writers) co_await inspect_writers(inode, state, std::move(writers));
    std::erase_if(state->writers,
                  [](const auto& entry) { return entry.second->inspection_time == TimePoint::max(); });
    if (due_writers.empty()) co_await state->extension_started.wait_until(next_time);
  }
  for (const auto& [thread_id, writer] : state->writers) {
    if (!writer->has_request) writer->drop_queued_write();
  }
  state->has_search_task = false;
}

// `writers` belong to one user. One that cannot be inspected gets the inspection_time TimePoint::max().
Task<> WritePrefetcher::inspect_writers(InodeId inode, std::shared_ptr<FileState> state,
                                        std::vector<std::shared_ptr<Writer>> writers) {
  Runtime& runtime = environment_.runtime;
  std::ranges::sort(writers, {}, &Writer::last_write_time);
  std::vector<uint32_t> thread_ids;
  thread_ids.reserve(writers.size());
  for (const auto& writer : writers) thread_ids.push_back(writer->thread_id);
  const auto find_writes = [inode, thread_ids,
                            has_backlog = state->has_dispatch_task](const CallerThread& observer) {
    return find_queued_writes(inode, thread_ids, has_backlog, observer);
  };
  const TimePoint start_time = runtime.get_time();
  const Findings findings = (co_await calls_.inspect_thread(get_prefetch_queue(writers[0]->user_id), 0,
                                                            start_time + kInspectionTimeout, find_writes))
                                .value_or(Findings(writers.size(), std::nullopt));
  for (size_t index = 0; index < writers.size(); ++index) {
    Writer& writer = *writers[index];
    if (writer.has_request || writer.last_write_time >= start_time) continue;
    const Duration idle_duration = start_time - std::min(start_time, writer.idle_start_time);
    const Duration delay = std::clamp(idle_duration / 4, kMinInspectionDelay, kMaxInspectionDelay);
    writer.inspection_time = findings[index].ok() ? runtime.get_time() + delay : TimePoint::max();
    const std::optional<QueuedWrite> write = findings[index].value_or(std::nullopt);
    // The thread stays in its last call until that has sent all its requests, and has got their replies.
    if (!write || write->offset == writer.last_offset ||
        write->size > environment_.config.write_prefetch_size)
      continue;
    writer.queued_write = write;
    if (!std::exchange(state->has_dispatch_task, true)) tasks_.spawn(dispatch_prefetches(state));
  }
}

std::vector<std::shared_ptr<WritePrefetcher::Writer>> WritePrefetcher::list_queued_writers(
    const FileState& state) {
  std::vector<std::shared_ptr<Writer>> writers;
  for (const auto& [thread_id, writer] : state.writers) {
    if (writer->awaits_prefetch()) writers.push_back(writer);
  }
  std::ranges::sort(writers, {}, [](const auto& writer) { return writer->queued_write->block_time; });
  return writers;
}

// In any other order, the holder of the inode lock would wait for its payload, while the copies of later
// writes exhaust memory_.
Task<> WritePrefetcher::dispatch_prefetches(std::shared_ptr<FileState> state) {
  while (std::ranges::any_of(state->writers,
                             [](const auto& entry) { return entry.second->awaits_prefetch(); })) {
    Semaphore::Permit transfer = co_await transfers_.acquire();
    const std::vector<std::shared_ptr<Writer>> writers = list_queued_writers(*state);
    if (writers.empty()) break;
    Writer& writer = *writers[0];
    const uint64_t size = writer.queued_write->size;
    Semaphore::Permit memory = co_await memory_.acquire(size);
    if (!writer.awaits_prefetch() || writer.queued_write->size != size) continue;
    writer.prefetch = std::make_unique<TaskGroup>(&tasks_);
    writer.prefetch->spawn(
        prefetch_write(writer, *writer.queued_write, std::move(memory), std::move(transfer)));
  }
  state->has_dispatch_task = false;
}

Task<> WritePrefetcher::prefetch_write(Writer& writer, QueuedWrite write,
                                       [[maybe_unused]] Semaphore::Permit memory,
                                       Semaphore::Permit transfer) {
  Runtime& runtime = environment_.runtime;
  const auto copy_data = [write](const CallerThread& thread) -> Result<Buffer> {
    const Buffer data = Buffer::allocate(write.size);
    ASSIGN_OR_RETURN(const size_t size, thread.read_memory(write.buffers, {data.data(), data.size()}));
    return size == write.size ? Result<Buffer>(data) : make_error(EFAULT);
  };
  const Result<Buffer> data =
      co_await calls_.inspect_thread(get_prefetch_queue(writer.user_id), writer.thread_id,
                                     runtime.get_time() + kInspectionTimeout, copy_data);
  if (!data.ok() || writer.has_request) co_return;

  const auto is_obsolete = std::make_shared<Event>();
  const absl::Cleanup release_payload = [&] { is_obsolete->set(); };
  const TimePoint deadline = runtime.get_time() + environment_.config.operation_timeout;
  const Status status = co_await node_.call(deadline, &fs::FileSystem::prepare_write, writer.file,
                                            write.offset, *data, is_obsolete);
  transfer.reset();
  // A preparation without space shows since when its write has waited, which saves it a reclamation.
  if (status.ok() || has_error(status, ENOSPC)) co_await runtime.sleep_until(deadline);
}

}  // namespace gyrefs::fuse
