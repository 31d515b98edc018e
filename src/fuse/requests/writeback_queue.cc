#include "fuse/requests/writeback_queue.h"

#include "runtime/combinators.h"

namespace gyrefs::fuse {
namespace {

constexpr uint64_t kMaxRunSize = 4 * kMiB;
constexpr size_t kMaxBatchRunCount = 64;

}  // namespace

void WritebackQueue::add_pages(NodeReference node, fs::FileHandle file, uint64_t offset, Buffer data) {
  const Range range{offset, offset + data.size()};
  byte_count_ += data.size();
  auto& batches = queues_[file.inode];
  if (batches.empty()) tasks_.spawn(write_batches(file.inode));
  if (batches.empty() || batches.back()->is_started || batches.back()->runs.size() == kMaxBatchRunCount ||
      std::ranges::any_of(batches.back()->runs, [&](const Run& run) { return run.range.overlaps(range); }))
    batches.push_back(std::make_shared<Batch>());
  std::vector<Run>& runs = batches.back()->runs;
  if (runs.empty() || runs.back().range.end != offset || runs.back().file.id != file.id ||
      runs.back().incarnation != node_.get_incarnation() || runs.back().range.get_length() >= kMaxRunSize)
    runs.push_back(
        {.node = std::move(node), .file = file, .incarnation = node_.get_incarnation(), .range = range});
  runs.back().range.end = range.end;
  runs.back().data.push_back(std::move(data));
}

Task<bool> WritebackQueue::wait_for_pages(InodeId inode, TimePoint deadline) {
  if (!has_pages(inode)) co_return true;
  const std::shared_ptr<Batch> last_batch = queues_.at(inode).back();
  co_return co_await last_batch->finished.wait_until(deadline);
}

Task<> WritebackQueue::write_batches(InodeId inode) {
  for (auto& batches = queues_.at(inode); !batches.empty(); batches.pop_front()) {
    Batch& batch = *batches.front();
    batch.is_started = true;
    std::vector<Task<>> writes;
    for (Run& run : batch.runs) writes.push_back(write_run(std::move(run)));
    co_await run_all(environment_.runtime, std::move(writes));
    batch.finished.set();
  }
  queues_.erase(inode);
}

Task<> WritebackQueue::write_run(Run run) {
  const auto write = [&node = node_, incarnation = run.incarnation, file = run.file, offset = run.range.begin,
                      data = concatenate_buffers(run.data)](fs::FileSystem& file_system) -> Task<Status> {
    // During a lapse, other nodes may have written bytes of these pages.
    if (incarnation != node.get_incarnation()) co_return make_error(EIO, "the dirty pages predate a lapse");
    co_return co_await file_system.write(file, offset, data, fs::WriteMode::kWriteback);
  };
  run.data.clear();
  const Status status = co_await node_.run(write);
  byte_count_ -= run.range.get_length();
  if (!status.ok()) report_failure(*run.node, run.range.begin, status);
}

void WritebackQueue::report_failure(KernelNode& node, uint64_t offset, const Status& status) const {
  environment_.count_event("writeback_failure_count");
  if (!node.mapping.failure.ok()) return;
  environment_.logger.error("inode {}: the changes of a shared mapping at offset {} are lost: {}",
                            node.attributes.inode, offset, status.ToString());
  node.mapping.failure = status;
  node.is_superseded = true;
}

}  // namespace gyrefs::fuse
