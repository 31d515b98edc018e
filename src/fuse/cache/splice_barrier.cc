#include "fuse/cache/splice_barrier.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <unistd.h>

#include <iterator>
#include <sstream>

#include "runtime/backoff.h"
#include "runtime/linux/descriptor_table.h"
#include "runtime/linux/proc_directory.h"

namespace gyrefs::fuse {
namespace {

// lseek(SEEK_END) also reads the cached size some time after the reply to its request. A read without
// FOPEN_DIRECT_IO has the race of splice.
constexpr std::array<std::string_view, 5> kSizeReadingFunctions{
    "splice_read", "lseek", "generic_file_read_iter", "filemap_read", "buffered_read"};

// Returns those of `inodes` from which `thread` may splice. The inode number is compared without its device,
// because a wrong match only causes a wait. fdinfo has it from Linux 5.14 on.
std::set<InodeId> list_open_inodes(const CallerThread& thread, const std::set<InodeId>& inodes) {
  // A worker of io_uring can splice from a registered file, which needs no descriptor.
  if (thread.read_name().starts_with("iou-wrk-")) return inodes;
  const auto descriptors = list_numbered_entries(absl::StrCat("/proc/", thread.get_id(), "/fdinfo"));
  if (!descriptors.ok()) return has_error(descriptors, ENOENT) ? std::set<InodeId>() : inodes;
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

Result<std::vector<CallerThread>> list_runnable_threads(const CallerThread& observer) {
  ASSIGN_OR_RETURN(const std::vector<int> thread_ids, list_application_threads(observer));
  std::vector<CallerThread> threads;
  for (const int thread_id : thread_ids) {
    const CallerThread thread = observer.get_other_thread(thread_id);
    ASSIGN_OR_RETURN(const bool may_be_preempted, is_runnable(thread));
    if (may_be_preempted) threads.push_back(thread);
  }
  return threads;
}

Result<std::vector<RunnableThread>> find_barrier_threads(InodeId inode, const CallerThread& observer) {
  ASSIGN_OR_RETURN(const std::vector<CallerThread> threads, list_runnable_threads(observer));
  std::vector<RunnableThread> readers;
  for (const CallerThread& thread : threads) {
    if (!list_open_inodes(thread, {inode}).empty() || may_splice_without_descriptor(thread))
      readers.emplace_back(thread.get_id(), kSizeReadingFunctions);
  }
  return readers;
}

}  // namespace

Result<SpliceReaders> find_splice_readers(const std::set<InodeId>& inodes, const CallerThread& observer) {
  ASSIGN_OR_RETURN(const std::vector<CallerThread> threads, list_runnable_threads(observer));
  SpliceReaders readers;
  for (const CallerThread& thread : threads) {
    for (const InodeId inode : list_open_inodes(thread, inodes))
      readers.emplace(inode, RunnableThread(thread.get_id(), kSizeReadingFunctions));
  }
  return readers;
}

Task<> run_splice_barrier(Environment environment, CallTracker& calls, InodeId inode) {
  if (!calls.get_kernel_features().splices_cached_pages) co_return;
  environment.count_event("splice_barrier_count");
  Backoff backoff(environment.runtime, kPeerRetry);
  while (true) {
    // A descriptor can be passed to any process without a request, so each search covers the whole machine.
    Result<std::vector<RunnableThread>> threads =
        co_await calls.inspect_thread(BlockingThreadPool::kSpliceBarrierQueue, getpid(), TimePoint::max(),
                                      std::bind_front(find_barrier_threads, inode));
    if (threads.ok()) {
      co_return co_await calls.wait_for_runnable_threads(BlockingThreadPool::kSpliceBarrierQueue,
                                                         *std::move(threads));
    }
    co_await backoff.wait_for_retry();
  }
}

}  // namespace gyrefs::fuse
