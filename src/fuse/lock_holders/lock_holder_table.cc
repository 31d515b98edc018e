#include "fuse/lock_holders/lock_holder_table.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "runtime/linux/clocks.h"

namespace gyrefs::fuse {
namespace {

constexpr Duration kHolderSearchInterval = 5s;
constexpr size_t kMaxLaterHolderCount = 16;
constexpr size_t kMaxIndependentReaderCount = 1024;

uint64_t parse_device_number(const std::string& text) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, ':');
  uint32_t major_number = 0;
  uint32_t minor_number = 0;
  if (!absl::SimpleAtoi(parts.first, &major_number) || !absl::SimpleAtoi(parts.second, &minor_number))
    return 0;
  return makedev(major_number, minor_number);
}

// Only the user id distinguishes the callers outside the PID namespace.
bool is_from_locker(const Request& request, const LockHolder& holder) {
  if (request.header.pid == 0) return holder.locker.id == 0 && holder.user_id == request.header.uid;
  return is_thread_of_process(request.header.pid, holder.locker.id);
}

// Returns a record without an ancestor for each process of `start_times` whose id has an older record.
std::vector<ForkRecord> list_reused_ids(const ProcessStartTimes& start_times, const ForkTable& forks) {
  std::vector<ForkRecord> records;
  for (const auto& [process_id, start_time] : start_times) {
    if (forks.find_fork_time(process_id).value_or(start_time) < start_time)
      records.push_back({.child = {process_id, start_time}});
  }
  return records;
}

}  // namespace

LockHolderTable::LockHolderTable(const Environment& environment, const fs::Node& node, OpenFileTable& files,
                                 CallTracker& calls, const std::string& mount_path, const std::string& device)
    : environment_(environment),
      node_(node),
      files_(files),
      calls_(calls),
      device_(parse_device_number(device)),
      file_(mount_path, environment.logger),
      tasks_(environment.tasks) {
  std::vector<uint64_t> owner_ids = adopt_previous_holders();
  forks_.resume_recording();
  tasks_.spawn(remove_ended_holders(std::move(owner_ids)));
}

std::vector<uint64_t> LockHolderTable::adopt_previous_holders() {
  std::vector<uint64_t> owner_ids;
  file_.take_previous_holders([&](const LockHolder& holder) {
    // The kernel reuses a device number only after the last close. Nothing shows the end of a process without
    // an id.
    if (holder.file.device == device_ || holder.locker.id == 0) return;
    owner_ids.push_back(files_.allocate_lock_owner_id());
    entries_[owner_ids.back()] = {.holder = holder, .slot_index = file_.add_holder(holder)};
    ++entry_counts_[kNoIncarnation];
  });
  return owner_ids;
}

void LockHolderTable::adopt_holders_of_exited_daemons() {
  if (std::vector<uint64_t> owner_ids = adopt_previous_holders(); !owner_ids.empty()) {
    forks_.start_recording();
    tasks_.spawn(remove_ended_holders(std::move(owner_ids)));
  }
}

void LockHolderTable::add_holder(const Request& request, const std::shared_ptr<LockOwner>& owner) {
  const OpenFileTable::OpenFile* const file = files_.find_file(owner->file_number);
  if (file == nullptr) return;
  const LockHolder holder{.file = identify_file(request.inode),
                          .locker = {request.get_argument<fuse_lk_in>().lk.pid, get_boot_time()},
                          .opener = file->opener,
                          .user_id = request.header.uid,
                          .is_process_lock = owner->scope == LockScope::kProcess ? 1U : 0U};
  if (const auto position = entries_.find(owner->id); position != entries_.end())
    return add_later_holder(position->second, holder.locker);
  entries_[owner->id] = {.holder = holder,
                         .slot_index = file_.add_holder(holder),
                         .incarnation = owner->incarnation,
                         .file_number = owner->file_number,
                         .owner = owner};
  ++entry_counts_[owner->incarnation];
  forks_.start_recording();
}

void LockHolderTable::add_later_holder(Entry& entry, TaskIdentity locker) {
  const auto has_locker = [&](const LockHolder& holder) { return holder.locker.id == locker.id; };
  if (entry.holder.is_process_lock != 0 || locker.id == 0 ||
      std::ranges::any_of(list_holders(entry), has_locker))
    return;
  const std::shared_ptr<const ForkTable> forks = forks_.update_table();
  const auto find_parent_id = [&](TaskIdentity task) {
    return forks->find_ancestor(task, TimePoint::min()).value_or(TaskIdentity()).id;
  };
  const uint64_t parent_id = find_parent_id(locker);
  // Only the ancestors of an exited locker matter, so a sibling replaces it.
  auto replaced = std::ranges::find_if(entry.later_holders, [&](const StoredHolder& other) {
    return parent_id != 0 && find_parent_id(other.holder.locker) == parent_id &&
           !is_task_id_in_use(other.holder.locker.id);
  });
  if (replaced == entry.later_holders.end() && entry.later_holders.size() == kMaxLaterHolderCount)
    replaced = entry.later_holders.begin();
  if (replaced != entry.later_holders.end()) {
    file_.remove_holder(replaced->slot_index);
    entry.later_holders.erase(replaced);
  }
  LockHolder holder = entry.holder;
  holder.locker = locker;
  entry.later_holders.push_back({holder, file_.add_holder(holder)});
}

void LockHolderTable::record_closing_user(const Request& request, uint64_t file_number) {
  const LockOwnerTable* const owners = files_.find_lock_owners(request.inode);
  if (owners == nullptr) return;
  for (const LockOwner& owner : owners->list_file_owners(file_number)) {
    const auto position = entries_.find(owner.id);
    if (position != entries_.end() && position->second.holder.locker.id == 0 &&
        request.header.uid != position->second.holder.user_id)
      position->second.closing_user_ids.insert(request.header.uid);
  }
}

void LockHolderTable::record_close(const Request& request) {
  const uint64_t file_number = request.get_argument<fuse_flush_in>().fh;
  const uint32_t thread_id = request.header.pid;
  if (thread_id == 0) return record_closing_user(request, file_number);
  OpenFileTable::OpenFile* const file = files_.find_file(file_number);
  if (file == nullptr || thread_id == file->opener.id) return;
  std::vector<uint32_t>& thread_ids = file->closing_thread_ids;
  if (thread_ids.size() <= kMaxClosingThreadCount) thread_ids.push_back(thread_id);
  const LockOwnerTable* const owners = files_.find_lock_owners(request.inode);
  if (owners == nullptr || !forks_.has_started_after(file->opener.time)) return;
  for (const LockOwner& owner : owners->list_file_owners(file_number)) {
    const auto position = entries_.find(owner.id);
    if (owner.scope != LockScope::kDescription || position == entries_.end()) continue;
    // The search of the grant misses an orphan, so a caller of another origin counts as a locker.
    LockHolder closer = position->second.holder;
    closer.locker = {thread_id, get_boot_time()};
    const std::shared_ptr<const ForkTable> forks = forks_.update_table();
    const uint64_t origin_id = find_origin_id(closer, *forks);
    const auto has_same_origin = [&](const LockHolder& holder) {
      return find_origin_id(holder, *forks) == origin_id || is_thread_of_process(thread_id, holder.locker.id);
    };
    if (origin_id != file->opener.id && std::ranges::none_of(list_holders(position->second), has_same_origin))
      add_later_holder(position->second, closer.locker);
  }
}

Task<> LockHolderTable::record_forks_since_open(const Request& request, LockOwner& owner) {
  const auto input = request.get_argument<fuse_lk_in>();
  const OpenFileTable::OpenFile* const file = files_.find_file(input.fh);
  if (file == nullptr || owner.scope == LockScope::kProcess || !forks_.has_started_after(file->opener.time))
    co_return;
  // Such a lock can be an OFD lock, but is usually one of many POSIX locks, so the search is not repeated.
  if (owner.scope == LockScope::kUnknown && owner.searched_recording_time == forks_.get_start_time() &&
      is_thread_of_process(file->opener.id, input.lk.pid))
    co_return;
  const ForkSearch search{.file = identify_file(request.inode),
                          .opener = file->opener,
                          .recording_time = forks_.get_start_time(),
                          .includes_opener = owner.searched_recording_time != forks_.get_start_time(),
                          .closing_thread_ids = file->closing_thread_ids};
  const auto read_forks = [search, forks = forks_.update_table()](const CallerThread& thread) {
    return Result<std::vector<ForkRecord>>(read_forks_since_open(thread, search, *forks));
  };
  Result<std::vector<ForkRecord>> records = co_await calls_.inspect_caller(request, read_forks);
  if (!records.ok()) co_return;
  forks_.add_missed_forks(*std::move(records));
  owner.searched_recording_time = search.recording_time;
}

void LockHolderTable::remove_holder(uint64_t owner_id) {
  const auto position = entries_.find(owner_id);
  if (position == entries_.end()) return;
  const Entry& entry = position->second;
  file_.remove_holder(entry.slot_index);
  for (const StoredHolder& later_holder : entry.later_holders) file_.remove_holder(later_holder.slot_index);
  if (--entry_counts_[entry.incarnation] == 0) entry_counts_.erase(entry.incarnation);
  entries_.erase(position);
  // The recording of forks ends, so nothing would show the reuse of an id.
  if (entries_.empty()) start_times_.reset();
}

Task<Status> LockHolderTable::verify_caller(Request& request) {
  adopt_holders_of_exited_daemons();
  const Incarnation incarnation = node_.get_incarnation();
  const bool has_valid_locks = incarnation != kNoIncarnation && entry_counts_.contains(incarnation);
  request.lock_incarnation = has_valid_locks ? incarnation : kNoIncarnation;
  if (!has_lost_locks()) co_return Status();
  const LostLocks locks = list_lost_locks();
  if (is_exempt(request, locks)) co_return Status();
  Result<bool> is_dependent = co_await inspect_dependence(request, locks);
  if (has_error(is_dependent, ETIMEDOUT)) co_return make_error(EIO, "the caller's inspection timed out");
  // Only the user id distinguishes the callers that /proc does not show.
  if (!is_dependent.ok()) {
    is_dependent = std::ranges::any_of(locks.entries, [&](const LostLock& lock) {
      return lock.holder.user_id == request.header.uid &&
             (request.header.pid != 0 || lock.holder.locker.id == 0);
    });
  }
  if (!*is_dependent) co_return Status();
  environment_.count_event("lost_lock_refusal_count");
  co_return calls_.refuse_call(request, EIO,
                               "its process or an ancestor has lost a file lock in an expulsion or a restart "
                               "of the daemon, and has not closed the locked descriptor");
}

Task<Result<bool>> LockHolderTable::inspect_dependence(const Request& request, LostLocks locks) {
  const auto inspect = [locks = std::move(locks), forks = forks_.update_table()](const CallerThread& thread) {
    return depends_on_lost_lock(thread, locks, *forks);
  };
  co_return co_await calls_.inspect_caller(request, inspect);
}

bool LockHolderTable::needs_version_check(const Request& request) {
  adopt_holders_of_exited_daemons();
  if (!has_lost_locks() || request.header.pid == 0) return false;
  const uint64_t file_number = request.get_argument<fuse_read_in>().fh;
  const OpenFileTable::OpenFile* const file = files_.find_file(file_number);
  // FileReopener checks the version of a program. After a new lock request, the caller knows whether it has
  // the lock.
  return file != nullptr && !file->is_executed && !files_.may_have_locks(file_number) &&
         file->conflict_incarnation != node_.get_incarnation() &&
         !file->independent_readers.contains({node_.get_incarnation(), request.header.pid});
}

Task<Status> LockHolderTable::verify_read_version(const Request& request, WallTime content_time) {
  const Incarnation incarnation = node_.get_incarnation();
  const TimePoint change_time =
      get_boot_time() - Duration(environment_.runtime.get_wall_time() - content_time);
  LostLocks locks = list_lost_locks();
  // verify_reader covers the file of a POSIX lock, but not for the descendants of its locker.
  std::erase_if(locks.entries, [&](const LostLock& lock) {
    return lock.holder.is_process_lock != 0 && lock.holder.file == identify_file(request.inode) &&
           is_from_locker(request, lock.holder);
  });
  // The rule for a gap can include unrelated processes.
  locks.fork_gap_time = TimePoint::max();
  LostLocks earlier_locks = locks;
  std::erase_if(earlier_locks.entries,
                [&](const LostLock& lock) { return lock.holder.locker.time > change_time; });
  if (earlier_locks.entries.empty()) co_return Status();
  Result<bool> is_dependent = co_await inspect_dependence(request, locks);
  if (is_dependent.value_or(false)) {
    if (earlier_locks.entries.size() < locks.entries.size())
      is_dependent = co_await inspect_dependence(request, earlier_locks);
  } else if (OpenFileTable::OpenFile* const file = files_.find_file(request.get_argument<fuse_read_in>().fh);
             file != nullptr && !has_error(is_dependent, ETIMEDOUT)) {
    if (file->independent_readers.size() == kMaxIndependentReaderCount) file->independent_readers.clear();
    file->independent_readers.emplace(incarnation, request.header.pid);
  }
  if (has_error(is_dependent, ETIMEDOUT)) co_return make_error(EIO, "the caller's inspection timed out");
  if (!is_dependent.value_or(false)) co_return Status();
  environment_.count_event("lost_lock_refusal_count");
  co_return calls_.refuse_call(
      request, EIO,
      "its process or an ancestor has lost a file lock, and the file that it reads has "
      "changed since the grant of that lock");
}

Status LockHolderTable::verify_reader(const Request& request) {
  if (!has_lost_locks() || has_expired_handle(request.get_argument<fuse_read_in>().fh)) return {};
  RangeSet lost_ranges;
  RangeSet requested_ranges;
  for (const auto& [owner_id, entry] : entries_) {
    if (!is_lock_of_caller(entry, request)) continue;
    for (const Range range : entry.reported_ranges.get_ranges()) requested_ranges.insert(range);
    for (const Range range : entry.owner->locks.get_ranges(token::TokenMode::kRead).get_ranges())
      (is_lost(entry.incarnation) ? lost_ranges : requested_ranges).insert(range);
  }
  if (std::ranges::all_of(lost_ranges.get_ranges(),
                          [&](Range range) { return requested_ranges.contains(range); })) {
    return {};
  }
  environment_.count_event("lost_lock_refusal_count");
  return calls_.refuse_call(request, EIO, "its process has lost a POSIX lock on that file in an expulsion");
}

void LockHolderTable::record_conflict(const Request& request, const token::FileLock& lock, LockScope scope) {
  if (!has_lost_locks()) return;
  if (OpenFileTable::OpenFile* const file = files_.find_file(request.get_argument<fuse_lk_in>().fh))
    file->conflict_incarnation = node_.get_incarnation();
  if (scope == LockScope::kDescription) return;
  for (auto& [owner_id, entry] : entries_) {
    if (is_lost(entry.incarnation) && is_lock_of_caller(entry, request) &&
        entry.owner->locks.get_ranges(lock.mode).contains(lock.range)) {
      entry.reported_ranges.insert(lock.range);
    }
  }
}

bool LockHolderTable::is_lock_of_caller(const Entry& entry, const Request& request) {
  return entry.owner != nullptr && entry.owner->scope != LockScope::kDescription &&
         entry.holder.file.inode == request.inode && is_from_locker(request, entry.holder);
}

std::vector<LockHolder> LockHolderTable::list_holders(const Entry& entry) {
  std::vector<LockHolder> holders{entry.holder};
  for (const StoredHolder& later_holder : entry.later_holders) holders.push_back(later_holder.holder);
  return holders;
}

bool LockHolderTable::is_lost(Incarnation incarnation) const {
  return incarnation == kNoIncarnation || incarnation != node_.get_incarnation();
}

bool LockHolderTable::has_lost_locks() const {
  return std::ranges::any_of(entry_counts_, [this](const auto& entry) { return is_lost(entry.first); });
}

LostLocks LockHolderTable::list_lost_locks() const {
  LostLocks locks{
      .mount_device = device_, .fork_gap_time = forks_.get_gap_time(), .start_times = start_times_};
  for (const auto& [owner_id, entry] : entries_) {
    if (!is_lost(entry.incarnation)) continue;
    for (const LockHolder& holder : list_holders(entry))
      locks.entries.push_back({holder, entry.file_number, entry.next_search_time});
    for (const uint32_t user_id : entry.closing_user_ids) {
      locks.entries.push_back({entry.holder, entry.file_number, entry.next_search_time});
      locks.entries.back().holder.user_id = user_id;
    }
  }
  return locks;
}

std::vector<TaskIdentity> LockHolderTable::list_lockers() const {
  std::vector<TaskIdentity> lockers;
  for (const auto& [owner_id, entry] : entries_) {
    if (entry.holder.is_process_lock != 0) continue;
    lockers.push_back(entry.holder.opener);
    for (const LockHolder& holder : list_holders(entry)) lockers.push_back(holder.locker);
  }
  return lockers;
}

bool LockHolderTable::is_exempt(const Request& request, const LostLocks& locks) const {
  // A holder may open the locked file, to request the lock again. O_TRUNC is a request of its own.
  if (request.has_opcode(FUSE_OPEN)) {
    return std::ranges::any_of(locks.entries,
                               [&](const LostLock& lock) { return lock.holder.file.inode == request.inode; });
  }
  return request.has_opcode(FUSE_WRITE) && has_expired_handle(request.get_argument<fuse_write_in>().fh);
}

// A request with an expired handle fails anyway, unless it continues a call that has been executed as a
// whole.
bool LockHolderTable::has_expired_handle(uint64_t file_number) const {
  const Result<fs::FileHandle> file = files_.find_handle(file_number);
  return file.ok() && file->incarnation != node_.get_incarnation();
}

Task<> LockHolderTable::load_start_times() {
  const TimePoint scan_time = get_boot_time();
  Result<ProcessStartTimes> start_times =
      co_await calls_.inspect_thread(geteuid(), getpid(), TimePoint::max(), read_process_start_times);
  if (!start_times.ok() || entries_.empty() || forks_.has_started_after(scan_time)) co_return;
  forks_.add_missed_forks(list_reused_ids(*start_times, *forks_.update_table()));
  environment_.logger.info("read the start times of {} processes, to identify the orphans of lost locks",
                           start_times->size());
  start_times_ = std::make_shared<const ProcessStartTimes>(*std::move(start_times));
}

// No request reports the close of a descriptor on the mount of an earlier daemon.
Task<> LockHolderTable::remove_ended_holders(std::vector<uint64_t> owner_ids) {
  while (!owner_ids.empty()) {
    LockHoldersByOwner holders;
    for (const uint64_t owner_id : owner_ids) holders[owner_id] = entries_.at(owner_id).holder;
    const auto search = [holders, forks = forks_.update_table()](const CallerThread& observer) {
      return Result<LockHoldersByOwner>(find_ended_holders(observer, holders, *forks));
    };
    const Result<LockHoldersByOwner> ended_holders =
        co_await calls_.inspect_thread(geteuid(), getpid(), TimePoint::max(), search);
    for (const auto& [owner_id, holder] : ended_holders.value_or(LockHoldersByOwner()))
      remove_holder(owner_id);
    std::erase_if(owner_ids, [this](uint64_t owner_id) { return !entries_.contains(owner_id); });
    co_await environment_.runtime.sleep_for(kHolderSearchInterval);
  }
}

}  // namespace gyrefs::fuse
