#include "fuse/splice_barrier.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include "runtime/combinators.h"
#include "runtime/linux/descriptor_table.h"

namespace gyrefs::fuse {
namespace {

// A token revocation waits for the barrier, so this must be far below LeaseTiming::watcher_timeout.
constexpr Duration kSpliceBarrierTimeout = 4s;

using ThreadIds = std::vector<int>;

ThreadIds list_proc_entries(const std::string& path) {
  return list_numbered_entries(absl::StrCat("/proc/", path)).value_or(ThreadIds());
}

// The inode number is compared without its device, because a wrong match only causes a wait. fdinfo has it
// from Linux 5.14 on, and splice uses the page cache of a direct I/O file from Linux 6.5 on.
bool may_have_descriptor(const CallerThread& thread, InodeId inode) {
  const auto descriptors = list_numbered_entries(absl::StrCat("/proc/", thread.get_id(), "/fdinfo"));
  if (!descriptors.ok()) return !has_error(descriptors, ENOENT);
  return std::ranges::any_of(*descriptors, [&](int descriptor) {
    const Result<std::string> text = thread.read_file(absl::StrCat("fdinfo/", descriptor));
    return text.ok() ? find_labelled_number(*text, "ino:") == inode : !has_error(text, ENOENT);
  });
}

// Returns the runnable threads of the processes in `pending_ids`, and of their descendants.
Result<ThreadIds> list_runnable_threads(const CallerThread& daemon, ThreadIds pending_ids,
                                        bool includes_descendants) {
  ThreadIds runnable_ids;
  std::set<int> visited_ids{static_cast<int>(daemon.get_id())};
  while (!pending_ids.empty()) {
    const CallerThread process = daemon.get_other_thread(pending_ids.back());
    pending_ids.pop_back();
    if (visited_ids.contains(static_cast<int>(process.get_id()))) continue;
    for (const int thread_id : list_proc_entries(absl::StrCat(process.get_id(), "/task"))) {
      visited_ids.insert(thread_id);
      // Unlike stat, this file does not wait for a process that is in execve.
      const Result<std::string> status = process.read_file(absl::StrCat("task/", thread_id, "/status"));
      if (has_error(status, ECANCELED)) return status.status();
      if (status.ok() && absl::StrContains(*status, "\nState:\tR")) runnable_ids.push_back(thread_id);
      if (!includes_descendants) continue;
      const std::string children =
          process.read_file(absl::StrCat("task/", thread_id, "/children")).value_or("");
      for (const absl::string_view child : absl::StrSplit(children, ' ')) {
        if (int child_id = 0; absl::SimpleAtoi(child, &child_id)) pending_ids.push_back(child_id);
      }
    }
  }
  return runnable_ids;
}

// A descriptor is inherited from one of `users`. Returns nullopt if one of them has closed the file or has
// ended, because it may have passed the descriptor on, or its children have got another parent.
Result<std::optional<ThreadIds>> search_descendants(InodeId inode, const std::set<uint32_t>& users,
                                                    const CallerThread& daemon) {
  ASSIGN_OR_RETURN(ThreadIds runnable_ids, list_runnable_threads(daemon, {users.begin(), users.end()}, true));
  const auto has_file = [&](uint32_t id) { return may_have_descriptor(daemon.get_other_thread(id), inode); };
  return std::ranges::all_of(users, has_file) ? std::optional(std::move(runnable_ids)) : std::nullopt;
}

// Takes about 25 us for each thread of the machine.
Result<ThreadIds> search_all_processes(const CallerThread& daemon) {
  return list_runnable_threads(daemon, list_proc_entries(""), false);
}

Result<bool> wait_for_reader(InodeId inode, const CallerThread& thread) {
  // A worker of io_uring can splice from a registered file, which needs no descriptor.
  const bool may_splice =
      may_have_descriptor(thread, inode) || thread.read_file("comm").value_or("").starts_with("iou-wrk-");
  return may_splice ? thread.wait_until_scheduled() : false;
}

}  // namespace

Task<> SpliceBarrier::wait_for_runnable_threads(InodeId inode) {
  const TimePoint deadline = environment_.runtime.get_time() + kSpliceBarrierTimeout;
  const auto inspect_thread = [&](int thread_id, auto inspect) {
    return threads_.inspect_thread(0, thread_id, deadline, std::move(inspect));
  };
  environment_.count_event("splice_barrier_count");
  const std::set<uint32_t> users = list_known_users(inode);
  std::optional<ThreadIds> runnable_ids =
      (co_await inspect_thread(getpid(), std::bind_front(search_descendants, inode, users)))
          .value_or(std::nullopt);
  // A process that has ended during the search has sent a FLUSH.
  if (!runnable_ids || !std::ranges::includes(users, list_known_users(inode))) {
    environment_.count_event("full_splice_barrier_count");
    runnable_ids = (co_await inspect_thread(getpid(), search_all_processes)).value_or(ThreadIds());
  }
  std::vector<Task<Result<bool>>> waits;
  for (const int thread_id : *runnable_ids)
    waits.push_back(inspect_thread(thread_id, std::bind_front(wait_for_reader, inode)));
  co_await collect_all(environment_.runtime, std::move(waits));
  if (environment_.runtime.get_time() >= deadline) environment_.count_event("splice_barrier_timeout_count");
}

std::set<uint32_t> SpliceBarrier::list_known_users(InodeId inode) {
  std::set<uint32_t> users;
  for (const uint64_t number : files_.list_files(inode)) {
    const std::set<uint32_t>& thread_ids = files_.find_file(number)->thread_ids;
    users.insert(thread_ids.begin(), thread_ids.end());
  }
  return users;
}

}  // namespace gyrefs::fuse
