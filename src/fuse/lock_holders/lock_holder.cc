#include "fuse/lock_holders/lock_holder.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <map>
#include <set>
#include <sstream>

#include "runtime/linux/clocks.h"
#include "runtime/linux/descriptor_table.h"
#include "runtime/linux/proc_directory.h"

namespace gyrefs::fuse {
namespace {

// Bounds a chain of parent ids that are reused during the traversal.
constexpr size_t kMaxAncestorCount = 1024;
constexpr Duration kNegativeSearchLifetime = 5s;
// The ids of two processes of one tick differ by less, unless the ids have wrapped around.
constexpr uint32_t kMaxIdCountPerTick = 4096;

// The unit of the start time in /proc/PID/stat.
Duration get_tick_duration() { return Duration(1s) / sysconf(_SC_CLK_TCK); }

Result<std::string> read_thread_file(const CallerThread& observer, uint32_t thread_id,
                                     std::string_view name) {
  return observer.get_other_thread(thread_id, IdNamespace::kDaemon).read_file(name);
}

// What /proc shows of one process.
class ProcessView {
 public:
  // Fails if the process has ended, or /proc hides it.
  static Result<ProcessView> read_process(const CallerThread& observer, uint32_t thread_id) {
    // The indexes in /proc/PID/stat after the command name.
    constexpr size_t kParentIndex = 1;
    constexpr size_t kGroupIndex = 2;
    constexpr size_t kSessionIndex = 3;
    constexpr size_t kThreadCountIndex = 17;
    constexpr size_t kStartTimeIndex = 19;
    ProcessView process;
    process.thread_id_ = thread_id;
    ASSIGN_OR_RETURN(const std::string status, read_thread_file(observer, thread_id, "status"));
    process.id_ = find_labelled_number(status, "Tgid:").value_or(0);
    ASSIGN_OR_RETURN(const std::string text, read_thread_file(observer, process.id_, "stat"));
    const std::vector<std::string> fields =
        absl::StrSplit(text.substr(text.rfind(')') + 1), ' ', absl::SkipEmpty());
    int64_t start_ticks = 0;
    if (fields.size() <= kStartTimeIndex || !absl::SimpleAtoi(fields[kParentIndex], &process.parent_id_) ||
        !absl::SimpleAtoi(fields[kStartTimeIndex], &start_ticks)) {
      return make_error(EPROTO, "unknown format of /proc/PID/stat");
    }
    process.start_time_ = TimePoint(get_tick_duration() * start_ticks);
    process.group_id_ = fields[kGroupIndex];
    process.session_id_ = fields[kSessionIndex];
    process.is_zombie_ = (fields.front() == "Z" || fields.front() == "X") && fields[kThreadCountIndex] == "1";
    return process;
  }

  uint32_t get_id() const { return id_; }
  uint32_t get_parent_id() const { return parent_id_; }
  TimePoint get_start_time() const { return start_time_; }
  bool is_zombie() const { return is_zombie_; }

  // Returns the process group, the session and the cgroups, which a child keeps after the exit of its parent.
  std::array<std::string, 3> read_memberships(const CallerThread& observer) const {
    return {group_id_, session_id_, read_thread_file(observer, thread_id_, "cgroup").value_or("")};
  }

  // Returns the children of all threads. Needs CONFIG_PROC_CHILDREN.
  std::vector<uint32_t> list_child_processes(const CallerThread& observer) {
    std::vector<uint32_t> child_ids;
    for (const uint64_t thread_id : get_thread_ids()) {
      std::istringstream text(
          read_thread_file(observer, id_, absl::StrCat("task/", thread_id, "/children")).value_or(""));
      for (uint32_t child_id = 0; text >> child_id;) child_ids.push_back(child_id);
    }
    return child_ids;
  }

  bool has_task(TaskIdentity task) {
    if (task.id == 0 || start_time_ > task.time) return false;
    return task.id == id_ || get_thread_ids().contains(task.id);
  }

  // Returns nullopt if the daemon may not see the descriptors of the process.
  std::optional<bool> has_descriptor(FileIdentity file) {
    if (!descriptors_) descriptors_ = list_descriptors();
    if (!descriptors_->ok()) return std::nullopt;
    return (*descriptors_)->contains(file);
  }

  // Returns true if the process has the open file description of `lock`, which is on the current mount, and
  // nullopt if the daemon cannot find that out.
  std::optional<bool> has_description(const LostLock& lock, DescriptorCopies& copies) {
    std::optional<bool> result = has_descriptor(lock.holder.file);
    if (result != true) return result;
    result = false;
    for (auto [entry, end] = (*descriptors_)->equal_range(lock.holder.file); entry != end; ++entry) {
      const int descriptor = entry->second;
      if (!file_numbers_.contains(descriptor))
        file_numbers_.emplace(descriptor, copies.get_file_number(thread_id_, descriptor, lock.holder.file));
      const Result<uint64_t>& file_number = file_numbers_.at(descriptor);
      if (file_number.ok() && *file_number == lock.file_number) return true;
      if (!file_number.ok() && !has_error(file_number, EBADF)) result.reset();
    }
    return result;
  }

  // A mapping retains its open file description after the last close.
  bool has_mapping(const CallerThread& observer, FileIdentity file) {
    if (!mappings_) mappings_ = read_thread_file(observer, thread_id_, "maps").value_or("");
    return mappings_->find(absl::StrCat(" ", absl::Hex(major(file.device), absl::kZeroPad2), ":",
                                        absl::Hex(minor(file.device), absl::kZeroPad2), " ", file.inode,
                                        " ")) != std::string::npos;
  }

 private:
  using DescriptorList = std::multimap<FileIdentity, int>;

  const std::set<uint64_t>& get_thread_ids() {
    if (!thread_ids_) {
      const auto ids = list_numbered_entries(absl::StrCat(get_proc_directory(), "/", id_, "/task"))
                           .value_or(std::vector<int>());
      thread_ids_.emplace(ids.begin(), ids.end());
    }
    return *thread_ids_;
  }

  // A thread that has ended, such as a main thread after pthread_exit, shows no descriptors.
  Result<DescriptorList> list_descriptors() {
    Result<DescriptorList> descriptors = list_thread_descriptors(thread_id_);
    if (descriptors.ok() && !descriptors->empty()) return descriptors;
    for (const uint64_t thread_id : get_thread_ids()) {
      Result<DescriptorList> other_descriptors = list_thread_descriptors(thread_id);
      if (has_error(other_descriptors, EACCES) && thread_id != id_) return other_descriptors;
      if (!other_descriptors.ok() || other_descriptors->empty()) continue;
      thread_id_ = thread_id;
      return other_descriptors;
    }
    return descriptors;
  }

  static Result<DescriptorList> list_thread_descriptors(uint64_t thread_id) {
    const std::string directory = absl::StrCat(get_proc_directory(), "/", thread_id, "/fd");
    ASSIGN_OR_RETURN(const std::vector<int> numbers, list_numbered_entries(directory));
    DescriptorList descriptors;
    for (const int number : numbers) {
      const std::string path = absl::StrCat(directory, "/", number);
      if (const Result<FileIdentity> file = get_file_identity(AT_FDCWD, path); file.ok()) {
        descriptors.emplace(*file, number);
      } else if (char target = 0; readlink(path.c_str(), &target, 1) < 0 && errno == EACCES) {
        return make_error(EACCES);
      }
    }
    return descriptors;
  }

  uint32_t id_ = 0;
  // The thread that has descriptors_.
  uint32_t thread_id_ = 0;
  uint32_t parent_id_ = 0;
  TimePoint start_time_;
  bool is_zombie_ = false;
  std::string group_id_;
  std::string session_id_;
  std::optional<std::set<uint64_t>> thread_ids_;
  std::optional<Result<DescriptorList>> descriptors_;
  std::optional<std::string> mappings_;
  // By descriptor.
  std::map<int, Result<uint64_t>> file_numbers_;
};

// Returns true if `process` is the opener or locker of `holder`, or descends from one through a recorded fork
// since the open.
bool may_share_description(ProcessView& process, const LockHolder& holder, const ForkTable& forks) {
  if (process.has_task(holder.locker) || process.has_task(holder.opener)) return true;
  if (process.is_zombie()) return false;
  const uint64_t origin_id = find_origin_id(holder, forks);
  const auto is_source = [&](TaskIdentity task) {
    if (task.time < holder.opener.time ||
        (task.id != holder.opener.id && task.id != holder.locker.id && task.id != origin_id))
      return false;
    // A process that was forked after the grant has only reused the id.
    const std::optional<TaskIdentity> parent = forks.find_ancestor(task, TimePoint::min());
    return !parent || parent->time <= holder.locker.time + get_tick_duration();
  };
  return std::ranges::any_of(
      forks.list_ancestors({process.get_id(), TimePoint::max()}, process.get_start_time()), is_source);
}

// A dead mount answers no ioctl, so each descriptor of the locked file on it counts.
bool is_lock_holder(const CallerThread& observer, ProcessView& process, const LostLock& lock,
                    uint64_t mount_device, const ForkTable& forks, DescriptorCopies& copies) {
  const LockHolder& holder = lock.holder;
  const bool is_on_current_mount = holder.file.device == mount_device;
  if (holder.is_process_lock != 0) {
    return process.has_task(holder.locker) &&
           (is_on_current_mount || process.has_descriptor(holder.file).value_or(true));
  }
  const std::optional<bool> is_holder =
      is_on_current_mount ? process.has_description(lock, copies) : process.has_descriptor(holder.file);
  if (is_holder.value_or(false)) return true;
  return may_share_description(process, holder, forks) &&
         (!is_holder.has_value() || process.has_mapping(observer, holder.file));
}

// What the fork records show about all entries of one lost lock.
struct LockAncestry {
  // Returns true if the orphan `process` relies on the lock, provided that an original ancestor has it.
  bool is_inherited_by(const ProcessView& process, const ForkTable& forks) const {
    // A zombie is an exited link in the chain of an orphan, whose fork counts instead.
    return process.is_zombie() || locker_ids.contains(process.get_id()) ||
           forks.find_fork_time(process.get_id()).value_or(TimePoint::max()) >= grant_time;
  }

  std::vector<const LostLock*> entries;
  TimePoint grant_time = TimePoint::max();
  // Of the holder's first fork that can pass the lock on. A child shares later locks on its inherited open
  // file descriptions, so for those this is the open.
  TimePoint min_fork_time;
  // The lockers of a description, and their ancestors.
  std::set<uint64_t> locker_ids;
  // The opener of a description, and the results of find_origin_id.
  std::set<uint64_t> origin_ids;
};

std::vector<LockAncestry> collect_ancestries(const LostLocks& locks, const ForkTable& forks) {
  std::vector<LockAncestry> ancestries;
  // The opening thread and the time of the open identify a description, also on a dead mount.
  std::map<std::pair<uint64_t, TimePoint>, size_t> description_indexes;
  for (const LostLock& lock : locks.entries) {
    const LockHolder& holder = lock.holder;
    if (holder.is_process_lock != 0) {
      ancestries.push_back(
          {.entries = {&lock}, .grant_time = holder.locker.time, .min_fork_time = holder.locker.time});
      continue;
    }
    const auto [position, is_new] =
        description_indexes.try_emplace({holder.opener.id, holder.opener.time}, ancestries.size());
    if (is_new) ancestries.push_back({.min_fork_time = holder.opener.time});
    LockAncestry& ancestry = ancestries[position->second];
    ancestry.entries.push_back(&lock);
    ancestry.grant_time = std::min(ancestry.grant_time, holder.locker.time);
    ancestry.locker_ids.insert(holder.locker.id);
    for (const TaskIdentity task : forks.list_ancestors(holder.locker, TimePoint::min()))
      ancestry.locker_ids.insert(task.id);
    ancestry.origin_ids.insert({holder.opener.id, find_origin_id(holder, forks)});
    ancestry.origin_ids.erase(0);
  }
  return ancestries;
}

struct Ancestor {
  ProcessView process;
  // The locks on which the descendant relies if `process` has them, in the order of their addresses.
  std::vector<const LockAncestry*> locks;
  // Of the first known fork that has led to `process`, if no live process is known to have caused that.
  // TimePoint::max() if its own fork is not recorded.
  std::optional<TimePoint> unattributed_fork_time = std::nullopt;
  // The exited process that has made that fork, or a zombie without a record, or 0.
  uint64_t unrecorded_ancestor_id = 0;
};

// Returns those of descendant.locks that its process can have inherited through a fork at `fork_time`.
std::vector<const LockAncestry*> list_inherited_locks(const Ancestor& descendant, TimePoint fork_time,
                                                      const ForkTable& forks) {
  std::vector<const LockAncestry*> locks = descendant.locks;
  std::erase_if(locks, [&](const LockAncestry* lock) {
    return fork_time < lock->min_fork_time || !lock->is_inherited_by(descendant.process, forks);
  });
  return locks;
}

// Returns the nearest ancestor in `forks` that has not exited, or sets descendant.unattributed_fork_time.
std::optional<Ancestor> find_original_ancestor(const CallerThread& observer, Ancestor& descendant,
                                               const ForkTable& forks) {
  const ProcessView& process = descendant.process;
  TimePoint fork_time = TimePoint::max();
  uint64_t exited_id = process.is_zombie() ? process.get_id() : 0;
  for (const TaskIdentity task :
       forks.list_ancestors({process.get_id(), TimePoint::max()}, process.get_start_time())) {
    Result<ProcessView> ancestor = ProcessView::read_process(observer, task.id);
    if (ancestor.ok() && ancestor->get_id() == task.id && ancestor->has_task(task))
      return Ancestor{*std::move(ancestor), list_inherited_locks(descendant, task.time, forks)};
    fork_time = task.time;
    exited_id = task.id;
  }
  descendant.unattributed_fork_time = fork_time;
  descendant.unrecorded_ancestor_id = exited_id;
  return std::nullopt;
}

// Returns `caller`, its ancestors in /proc, and the original ancestors of each orphan among them.
std::vector<Ancestor> list_lineage(const CallerThread& observer, ProcessView caller, const ForkTable& forks,
                                   const std::vector<LockAncestry>& ancestries) {
  std::vector<Ancestor> lineage{{std::move(caller), {}}};
  for (const LockAncestry& ancestry : ancestries) lineage.front().locks.push_back(&ancestry);
  const auto add_ancestor = [&](Ancestor ancestor) {
    const bool is_listed = std::ranges::any_of(lineage, [&](const Ancestor& other) {
      return other.process.get_id() == ancestor.process.get_id() &&
             std::ranges::includes(other.locks, ancestor.locks);
    });
    if (!is_listed) lineage.push_back(std::move(ancestor));
  };
  for (size_t index = 0; index < lineage.size() && lineage.size() < kMaxAncestorCount; ++index) {
    if (const uint32_t parent_id = lineage[index].process.get_parent_id(); parent_id != 0) {
      Result<ProcessView> parent = ProcessView::read_process(observer, parent_id);
      if (parent.ok()) add_ancestor({*std::move(parent), lineage[index].locks});
    }
    if (std::optional<Ancestor> original = find_original_ancestor(observer, lineage[index], forks))
      add_ancestor(*std::move(original));
  }
  return lineage;
}

// Returns the ids of the tasks that may have one of `locks`. Any process can inherit an open file
// description.
std::set<int> list_holder_candidates(const LostLocks& locks) {
  std::set<int> ids;
  bool has_description_lock = false;
  for (const LostLock& lock : locks.entries) {
    ids.insert(static_cast<int>(lock.holder.locker.id));
    has_description_lock |= lock.holder.is_process_lock == 0;
  }
  if (!has_description_lock) return ids;
  const auto process_ids = list_numbered_entries(get_proc_directory()).value_or(std::vector<int>());
  ids.insert(process_ids.begin(), process_ids.end());
  return ids;
}

// Returns the latest possible start time of the first known process from which `descendant` originates.
TimePoint get_origin_start_time(const Ancestor& descendant, const LostLocks& locks) {
  const TimePoint start_time = descendant.process.get_start_time();
  if (locks.start_times == nullptr) return start_time;
  const auto entry = locks.start_times->find(descendant.unrecorded_ancestor_id);
  return entry != locks.start_times->end() ? std::min(entry->second, start_time) : start_time;
}

// The ids order the processes of one tick.
bool may_precede_process(const ProcessView& first, const ProcessView& second) {
  if (first.get_start_time() != second.get_start_time())
    return first.get_start_time() < second.get_start_time();
  return first.get_id() < second.get_id() || first.get_id() > second.get_id() + kMaxIdCountPerTick;
}

// Returns true if the origin of `descendant` has started after the grant of one of `locks`, and its process
// shares a membership with the holder that it cannot have inherited from its present parent.
bool may_be_orphan_of_holder(const CallerThread& observer, const Ancestor& descendant, const LostLocks& locks,
                             const ForkTable& forks, DescriptorCopies& copies) {
  const ProcessView& process = descendant.process;
  const TimePoint origin_time = get_origin_start_time(descendant, locks) + get_tick_duration();
  const auto precedes_process = [&](const LostLock& lock) { return lock.holder.locker.time < origin_time; };
  if (process.get_parent_id() == 0 || std::ranges::none_of(locks.entries, precedes_process)) return false;
  const Result<ProcessView> parent = ProcessView::read_process(observer, process.get_parent_id());
  if (!parent.ok()) return false;
  const auto memberships = process.read_memberships(observer);
  const auto parent_memberships = parent->read_memberships(observer);
  if (memberships == parent_memberships) return false;
  for (const int candidate_id : list_holder_candidates(locks)) {
    Result<ProcessView> holder = ProcessView::read_process(observer, candidate_id);
    if (!holder.ok() || !may_precede_process(*holder, process)) continue;
    const auto has_earlier_lock = [&](const LostLock& lock) {
      return precedes_process(lock) &&
             is_lock_holder(observer, *holder, lock, locks.mount_device, forks, copies);
    };
    const auto holder_memberships = holder->read_memberships(observer);
    for (size_t index = 0; index < memberships.size(); ++index) {
      // The cgroups of a parent that has just exited are empty.
      if (memberships[index] == holder_memberships[index] && !parent_memberships[index].empty() &&
          memberships[index] != parent_memberships[index] &&
          std::ranges::any_of(locks.entries, has_earlier_lock)) {
        return true;
      }
    }
  }
  return false;
}

// Returns true if a process from before the open has `lock`. It may be that of the exited opening thread.
bool has_holder_from_before_open(const CallerThread& observer, const LostLock& lock, const LostLocks& locks,
                                 const ForkTable& forks, DescriptorCopies& copies) {
  if (lock.next_search_time != nullptr && get_boot_time() < lock.next_search_time->load()) return false;
  const bool has_holder = std::ranges::any_of(list_holder_candidates(locks), [&](int candidate_id) {
    // DescriptorCopies gives the daemon the descriptors of the processes that it inspects.
    if (candidate_id == getpid()) return false;
    Result<ProcessView> process = ProcessView::read_process(observer, candidate_id);
    return process.ok() && process->get_start_time() <= lock.holder.opener.time &&
           is_lock_holder(observer, *process, lock, locks.mount_device, forks, copies);
  });
  if (!has_holder && lock.next_search_time != nullptr)
    lock.next_search_time->store(get_boot_time() + kNegativeSearchLifetime);
  return has_holder;
}

// Returns true if `process` has a descriptor of search.file, or may have closed one.
bool may_have_had_descriptor(ProcessView& process, const ForkSearch& search) {
  const auto is_own_thread = [&](uint32_t id) { return process.has_task({id, TimePoint::max()}); };
  return search.closing_thread_ids.size() > kMaxClosingThreadCount ||
         std::ranges::any_of(search.closing_thread_ids, is_own_thread) ||
         process.has_descriptor(search.file).value_or(true);
}

bool may_follow_open(const ProcessView& process, const ForkSearch& search) {
  return process.get_start_time() + get_tick_duration() > search.opener.time;
}

ForkRecord make_missed_record(const ProcessView& child, uint64_t ancestor_id, const ForkSearch& search) {
  const TimePoint max_fork_time =
      std::min(child.get_start_time() + get_tick_duration(), search.recording_time);
  return {.child = {child.get_id(), child.get_start_time()}, .ancestor = {ancestor_id, max_fork_time}};
}

// Appends the descendants of `roots` since the open to `records`, unless that or `forks` has them.
void read_missed_descendants(const CallerThread& observer, const std::vector<ProcessView>& roots,
                             const ForkSearch& search, const ForkTable& forks,
                             std::vector<ForkRecord>& records) {
  // Each process with its own id, or with that of its nearest recorded ancestor if it gets no record.
  std::vector<std::pair<ProcessView, uint32_t>> queue;
  std::set<uint32_t> visited_ids;
  for (const ProcessView& root : roots) {
    queue.emplace_back(root, root.get_id());
    visited_ids.insert(root.get_id());
  }
  for (size_t index = 0; index < queue.size(); ++index) {
    auto [parent, ancestor_id] = std::move(queue[index]);
    for (const uint32_t child_id : parent.list_child_processes(observer)) {
      if (forks.find_fork_time(child_id) || !visited_ids.insert(child_id).second) continue;
      Result<ProcessView> child = ProcessView::read_process(observer, child_id);
      if (!child.ok() || !may_follow_open(*child, search)) continue;
      // Within the tick of the open, only the descriptor shows that a fork, or that of the parent, has
      // followed it.
      const bool has_recorded_parent = ancestor_id == parent.get_id();
      const bool follows_open =
          (has_recorded_parent && (index >= roots.size() || child->get_start_time() > search.opener.time)) ||
          may_have_had_descriptor(*child, search);
      if (follows_open) records.push_back(make_missed_record(*child, ancestor_id, search));
      queue.emplace_back(*std::move(child), follows_open ? child_id : ancestor_id);
    }
  }
}

}  // namespace

uint64_t find_origin_id(const LockHolder& holder, const ForkTable& forks) {
  uint64_t origin_id = holder.locker.id;
  for (const TaskIdentity task : forks.list_ancestors(holder.locker, TimePoint::min())) {
    if (origin_id == holder.opener.id || task.time < holder.opener.time) break;
    origin_id = task.id;
  }
  return origin_id;
}

Result<bool> depends_on_lost_lock(const CallerThread& thread, const LostLocks& locks,
                                  const ForkTable& forks) {
  ASSIGN_OR_RETURN(ProcessView caller, ProcessView::read_process(thread, thread.get_id()));
  DescriptorCopies copies;
  const std::vector<LockAncestry> ancestries = collect_ancestries(locks, forks);
  for (Ancestor& ancestor : list_lineage(thread, std::move(caller), forks, ancestries)) {
    const auto is_held = [&](const LostLock* entry) {
      return is_lock_holder(thread, ancestor.process, *entry, locks.mount_device, forks, copies);
    };
    for (const LockAncestry* const lock : ancestor.locks) {
      if (std::ranges::any_of(lock->entries, is_held)) return true;
      const bool descends_from_exited_origin = lock->origin_ids.contains(ancestor.unrecorded_ancestor_id) &&
                                               ancestor.unattributed_fork_time >= lock->min_fork_time;
      if (descends_from_exited_origin && lock->is_inherited_by(ancestor.process, forks) &&
          has_holder_from_before_open(thread, *lock->entries.front(), locks, forks, copies)) {
        return true;
      }
    }
    const bool may_follow_gap =
        locks.fork_gap_time != TimePoint::max() && ancestor.unattributed_fork_time >= locks.fork_gap_time;
    if (may_follow_gap && may_be_orphan_of_holder(thread, ancestor, locks, forks, copies)) return true;
  }
  return false;
}

std::vector<ForkRecord> read_forks_since_open(const CallerThread& locker, const ForkSearch& search,
                                              const ForkTable& forks) {
  Result<ProcessView> opener = ProcessView::read_process(locker, search.opener.id);
  if (opener.ok() && !opener->has_task(search.opener)) opener = make_error(ESRCH);
  std::set<uint32_t> visited_ids{opener.ok() ? opener->get_id() : 0};
  std::vector<ProcessView> chain;
  Result<ProcessView> process = ProcessView::read_process(locker, locker.get_id());
  while (process.ok() && may_follow_open(*process, search) && visited_ids.insert(process->get_id()).second) {
    chain.push_back(*process);
    process = ProcessView::read_process(locker, process->get_parent_id());
  }
  // The first ancestor from before the open is the opener, or has adopted an orphan of it.
  if (!opener.ok() && process.ok() && process->has_descriptor(search.file).value_or(chain.empty()))
    opener = std::move(process);
  std::vector<ProcessView> roots;
  if (opener.ok() && search.includes_opener) roots.push_back(*opener);
  std::vector<ForkRecord> records;
  uint64_t ancestor_id = opener.ok() ? opener->get_id() : search.opener.id;
  std::ranges::reverse(chain);
  for (const ProcessView& child : chain) {
    if (forks.find_fork_time(child.get_id()) < child.get_start_time()) {
      records.push_back(make_missed_record(child, ancestor_id, search));
      roots.push_back(child);
    }
    ancestor_id = child.get_id();
  }
  read_missed_descendants(locker, roots, search, forks, records);
  return records;
}

Result<ProcessStartTimes> read_process_start_times(const CallerThread& observer) {
  ASSIGN_OR_RETURN(const std::vector<int> process_ids, list_numbered_entries(get_proc_directory()));
  ProcessStartTimes start_times;
  for (const int process_id : process_ids) {
    const Result<ProcessView> process = ProcessView::read_process(observer, process_id);
    if (process.ok()) start_times[process_id] = process->get_start_time();
  }
  return start_times;
}

LockHoldersByOwner find_ended_holders(const CallerThread& observer, LockHoldersByOwner holders,
                                      const ForkTable& forks) {
  if (access(get_proc_directory().c_str(), F_OK) != 0) {
    std::erase_if(holders, [](const auto& entry) {
      return is_task_id_in_use(entry.second.locker.id) || is_task_id_in_use(entry.second.opener.id);
    });
    return holders;
  }
  DescriptorCopies copies;
  const auto remove_locks_of_process = [&](uint32_t process_id) {
    if (holders.empty()) return;
    Result<ProcessView> process = ProcessView::read_process(observer, process_id);
    if (!process.ok()) return;
    std::erase_if(holders, [&](const auto& entry) {
      return is_lock_holder(observer, *process, {entry.second}, 0, forks, copies);
    });
  };
  std::set<uint64_t> known_ids;
  for (const auto& [owner_id, holder] : holders) known_ids.insert({holder.locker.id, holder.opener.id});
  std::ranges::for_each(known_ids, remove_locks_of_process);
  const auto is_inheritable = [](const auto& entry) { return entry.second.is_process_lock == 0; };
  // One search can miss a descriptor that a parent passes to a new child before it exits.
  for (int search_index = 0; search_index < 2 && std::ranges::any_of(holders, is_inheritable);
       ++search_index) {
    const Result<std::vector<int>> process_ids = list_numbered_entries(get_proc_directory());
    if (!process_ids.ok()) return {};
    std::ranges::for_each(*process_ids, remove_locks_of_process);
  }
  return holders;
}

}  // namespace gyrefs::fuse
