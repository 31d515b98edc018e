#include "fuse/cache/splice_barrier.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <unistd.h>

#include <iterator>
#include <sstream>
#include <thread>

#include "runtime/backoff.h"
#include "runtime/linux/descriptor_table.h"
#include "runtime/linux/proc_directory.h"

namespace gyrefs::fuse {
namespace {

// lseek(SEEK_END) also reads the cached size some time after the reply to its request. A read without
// FOPEN_DIRECT_IO has the race of splice.
constexpr std::array<std::string_view, 5> kSizeReadingFunctions{
    "splice_read", "lseek", "generic_file_read_iter", "filemap_read", "buffered_read"};
// A search reads this many descriptors at once, which takes about 120 ms. The supervisor must finish within
// the margin of the lease.
constexpr size_t kMaxInspectedDescriptorCount = 8192;
// It first waits for the threads with further descriptors. RunnableThread passes most of them in 20 to 70 ms.
constexpr Duration kLargeTablePollInterval = 10ms;
constexpr int kLargeTablePollCount = 15;

// Returns those of `inodes` from which `thread` may splice. The inode number is compared without its device,
// because a wrong match only causes a wait. fdinfo has it from Linux 5.14 on. `inspected_count` counts the
// descriptors of the search.
std::set<InodeId> list_open_inodes(const CallerThread& thread, const std::set<InodeId>& inodes,
                                   size_t& inspected_count) {
  // A worker of io_uring can splice from a registered file, which needs no descriptor.
  if (thread.read_name().starts_with("iou-wrk-")) return inodes;
  const auto descriptors = list_numbered_entries(absl::StrCat("/proc/", thread.get_id(), "/fdinfo"));
  if (!descriptors.ok()) return has_error(descriptors, ENOENT) ? std::set<InodeId>() : inodes;
  inspected_count += descriptors->size();
  std::set<InodeId> open_inodes;
  for (const int descriptor : *descriptors) {
    const Result<std::string> text = thread.read_file(absl::StrCat("fdinfo/", descriptor));
    if (!text.ok() && !has_error(text, ENOENT)) return inodes;
    if (text.value_or("").empty()) continue;
    const std::optional<uint64_t> inode = find_labelled_number(*text, "ino:");
    if (!inode) return inodes;
    if (inodes.contains(*inode)) open_inodes.insert(*inode);
    if (open_inodes.size() == inodes.size()) break;
  }
  return open_inodes;
}

// A call keeps its file open after another thread has closed the descriptor. Only the kernel stack shows such
// a call, without its file. The stack of a thread that starts to run is incomplete, so it is read twice.
bool may_splice_without_descriptor(const CallerThread& thread) {
  for (int attempt = 0; attempt < 2; ++attempt) {
    const Result<std::string> stack = thread.read_file("stack");
    if (!stack.ok() || absl::StrContains(*stack, "filemap_splice_read")) return true;
  }
  return false;
}

std::vector<int> list_process_threads(int process_id) {
  return list_numbered_entries(absl::StrCat("/proc/", process_id, "/task")).value_or(std::vector{process_id});
}

std::set<int> list_child_processes(const CallerThread& thread) {
  std::istringstream children(
      thread.read_file(absl::StrCat("task/", thread.get_id(), "/children")).value_or(""));
  return {std::istream_iterator<int>(children), std::istream_iterator<int>()};
}

// Omits the kernel's threads and those of GyreFS, which splice from no file and are the majority on a node.
Result<std::vector<int>> list_application_threads(const CallerThread& observer) {
  ASSIGN_OR_RETURN(const std::vector<int> process_ids, list_numbered_entries("/proc"));
  // In a PID namespace, process 2 is not the parent of the kernel's threads.
  const CallerThread parent = observer.get_other_thread(2);
  const std::set<int> kernel_thread_ids =
      parent.read_name() == "kthreadd\n" ? list_child_processes(parent) : std::set<int>();
  std::vector<int> thread_ids;
  for (const int process_id : process_ids) {
    if (kernel_thread_ids.contains(process_id) ||
        (process_id == getpid() && get_proc_directory() == "/proc") ||
        observer.get_other_thread(process_id).read_name() == "gyrefs\n") {
      continue;
    }
    std::ranges::copy(list_process_threads(process_id), std::back_inserter(thread_ids));
  }
  return thread_ids;
}

// Returns those of `thread_ids` that may still be between the two steps after a short wait.
std::vector<int> list_delayed_threads(const std::vector<int>& thread_ids, const CallerThread& observer) {
  std::map<int, RunnableThread> threads;
  for (const int thread_id : thread_ids) threads.try_emplace(thread_id, thread_id, kSizeReadingFunctions);
  for (int index = 0; index < kLargeTablePollCount && !threads.empty(); ++index) {
    if (index > 0) std::this_thread::sleep_for(kLargeTablePollInterval);
    for (auto entry = threads.begin(); entry != threads.end();)
      entry = entry->second.has_left_section(observer) ? threads.erase(entry) : std::next(entry);
  }
  std::vector<int> delayed_ids;
  delayed_ids.reserve(threads.size());
  for (const auto& [thread_id, thread] : threads) delayed_ids.push_back(thread_id);
  return delayed_ids;
}

// Returns the threads that may be between the two steps, each with those of `inodes` from which it may
// splice.
Result<OpenInodesByThread> list_runnable_threads(const std::set<InodeId>& inodes,
                                                 const CallerThread& observer) {
  ASSIGN_OR_RETURN(const std::vector<int> thread_ids, list_application_threads(observer));
  std::multimap<uint64_t, int> ids_by_table_size;
  for (const int thread_id : thread_ids) {
    const CallerThread thread = observer.get_other_thread(thread_id);
    ASSIGN_OR_RETURN(const bool may_be_preempted, is_runnable(thread));
    if (!may_be_preempted) continue;
    ids_by_table_size.emplace(
        find_labelled_number(thread.read_file("status").value_or(""), "FDSize:").value_or(0), thread_id);
  }
  OpenInodesByThread threads;
  size_t inspected_count = 0;
  const auto inspect_table = [&](int thread_id) {
    threads[thread_id] = list_open_inodes(observer.get_other_thread(thread_id), inodes, inspected_count);
  };
  std::vector<int> deferred_ids;
  for (const auto& [table_size, thread_id] : ids_by_table_size) {
    if (inspected_count + table_size <= kMaxInspectedDescriptorCount) {
      inspect_table(thread_id);
    } else {
      deferred_ids.push_back(thread_id);
    }
  }
  std::ranges::for_each(list_delayed_threads(deferred_ids, observer), inspect_table);
  return threads;
}

// The read of a stack blocks while its thread is in execve, so the shared search does not read them all.
Result<std::vector<RunnableThread>> find_barrier_threads(
    InodeId inode, const std::shared_ptr<const OpenInodesByThread>& threads, const CallerThread& observer) {
  std::vector<RunnableThread> readers;
  for (const auto& [thread_id, open_inodes] : *threads) {
    if (open_inodes.contains(inode) || may_splice_without_descriptor(observer.get_other_thread(thread_id)))
      readers.emplace_back(thread_id, kSizeReadingFunctions);
  }
  return readers;
}

}  // namespace

Result<SpliceReaders> find_splice_readers(const std::set<InodeId>& inodes, const CallerThread& observer) {
  ASSIGN_OR_RETURN(const OpenInodesByThread threads, list_runnable_threads(inodes, observer));
  SpliceReaders readers;
  for (const auto& [thread_id, open_inodes] : threads) {
    for (const InodeId inode : open_inodes)
      readers.emplace(inode, RunnableThread(thread_id, kSizeReadingFunctions));
  }
  return readers;
}

// A descriptor can be passed to any process without a request, so each search covers the whole machine.
Task<Status> SpliceBarrier::run_searches(std::monostate, const Batcher<Search>::Batch& searches) {
  environment_.count_event("splice_barrier_search_count");
  std::set<InodeId> inodes;
  for (const std::shared_ptr<Search>& search : searches) inodes.insert(search->inode);
  CO_ASSIGN_OR_RETURN(
      OpenInodesByThread threads,
      co_await calls_.inspect_thread(BlockingThreadPool::kSpliceSearchQueue, getpid(), TimePoint::max(),
                                     std::bind_front(list_runnable_threads, inodes)));
  const auto result = std::make_shared<const OpenInodesByThread>(std::move(threads));
  for (const std::shared_ptr<Search>& search : searches) search->threads = result;
  co_return Status();
}

Task<> SpliceBarrier::wait_for_readers(InodeId inode) {
  if (!calls_.get_kernel_features().splices_cached_pages) co_return;
  environment_.count_event("splice_barrier_count");
  const auto search = std::make_shared<Search>();
  search->inode = inode;
  for (Backoff backoff(environment_.runtime, kPeerRetry);;) {
    if ((co_await searches_.submit({}, search)).ok()) {
      Result<std::vector<RunnableThread>> threads =
          co_await calls_.inspect_thread(BlockingThreadPool::kSpliceBarrierQueue, getpid(), TimePoint::max(),
                                         std::bind_front(find_barrier_threads, inode, search->threads));
      if (threads.ok()) {
        co_return co_await calls_.wait_for_runnable_threads(BlockingThreadPool::kSpliceBarrierQueue,
                                                            *std::move(threads));
      }
    }
    co_await backoff.wait_for_retry();
  }
}

}  // namespace gyrefs::fuse
