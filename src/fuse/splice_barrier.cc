#include "fuse/splice_barrier.h"

#include <absl/strings/str_cat.h>
#include <unistd.h>

#include "runtime/backoff.h"
#include "runtime/linux/descriptor_table.h"

namespace gyrefs::fuse {
namespace {

// lseek(SEEK_END) also reads the cached size some time after the reply to its request.
constexpr std::array<std::string_view, 2> kSizeReadingFunctions{"splice_read", "lseek"};

// Returns those of `inodes` from which `thread` may splice. The inode number is compared without its device,
// because a wrong match only causes a wait. fdinfo has it from Linux 5.14 on, and splice uses the page cache
// of a direct I/O file from Linux 6.5 on.
std::set<InodeId> list_open_inodes(const CallerThread& thread, const std::set<InodeId>& inodes) {
  // A worker of io_uring can splice from a registered file, which needs no descriptor.
  if (thread.read_file("comm").value_or("").starts_with("iou-wrk-")) return inodes;
  const auto descriptors = list_numbered_entries(absl::StrCat("/proc/", thread.get_id(), "/fdinfo"));
  if (!descriptors.ok()) return has_error(descriptors, ENOENT) ? std::set<InodeId>() : inodes;
  std::set<InodeId> open_inodes;
  for (const int descriptor : *descriptors) {
    const Result<std::string> text = thread.read_file(absl::StrCat("fdinfo/", descriptor));
    if (!text.ok() && !has_error(text, ENOENT)) return inodes;
    const InodeId inode = find_labelled_number(text.value_or(""), "ino:").value_or(0);
    if (inodes.contains(inode)) open_inodes.insert(inode);
  }
  return open_inodes;
}

}  // namespace

Result<SpliceReaders> find_splice_readers(const std::set<InodeId>& inodes, const CallerThread& observer) {
  SpliceReaders readers;
  ASSIGN_OR_RETURN(const std::vector<int> process_ids, list_numbered_entries("/proc"));
  for (const int process_id : process_ids) {
    if (process_id == getpid()) continue;
    const auto thread_ids = list_numbered_entries(absl::StrCat("/proc/", process_id, "/task"));
    for (const int thread_id : thread_ids.value_or(std::vector{process_id})) {
      const CallerThread thread = observer.get_other_thread(thread_id);
      ASSIGN_OR_RETURN(const bool may_be_preempted, is_runnable(thread));
      if (!may_be_preempted) continue;
      for (const InodeId inode : list_open_inodes(thread, inodes))
        readers.emplace(inode, RunnableThread(thread_id, kSizeReadingFunctions));
    }
  }
  return readers;
}

Task<> SpliceBarrier::wait_for_readers(InodeId inode) {
  environment_.count_event("splice_barrier_count");
  const std::set<InodeId> inodes{inode};
  Backoff backoff(environment_.runtime, kPeerRetry);
  while (true) {
    const Result<SpliceReaders> readers = co_await inspector_.inspect_thread(
        0, getpid(), TimePoint::max(), std::bind_front(find_splice_readers, inodes));
    if (readers.ok()) {
      std::vector<RunnableThread> threads;
      for (const auto& [open_inode, thread] : *readers) threads.push_back(thread);
      co_return co_await wait_for_runnable_threads(inspector_, environment_.runtime, 0, std::move(threads));
    }
    co_await backoff.wait_for_retry();
  }
}

}  // namespace gyrefs::fuse
