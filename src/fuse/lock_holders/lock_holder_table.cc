#include "fuse/lock_holders/lock_holder_table.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "base/guard.h"
#include "fuse/channel/query.h"
#include "runtime/linux/clocks.h"

namespace gyrefs::fuse {
namespace {

uint64_t parse_device_number(const std::string& text) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, ':');
  uint32_t major_number = 0;
  uint32_t minor_number = 0;
  if (!absl::SimpleAtoi(parts.first, &major_number) || !absl::SimpleAtoi(parts.second, &minor_number))
    return 0;
  return makedev(major_number, minor_number);
}

// The signal 0 has no effect.
bool is_thread_of_process(uint32_t thread_id, uint32_t process_id) {
  return syscall(SYS_tgkill, process_id, thread_id, 0) == 0 || errno == EPERM;
}

// A holder needs these to release its lock. A failed LOOKUP would also detach the mounts below its entry.
bool is_served_by_stopped_mount(const Request& request) {
  if (request.has_opcode(FUSE_SETLK, FUSE_SETLKW))
    return request.get_argument<fuse_lk_in>().lk.type == F_UNLCK;
  if (request.has_opcode(FUSE_GETXATTR))
    return request.get_string(sizeof(fuse_getxattr_in)) == kStatisticsAttribute;
  return request.has_opcode(FUSE_FLUSH, FUSE_LOOKUP, FUSE_GETATTR, FUSE_STATFS, FUSE_DESTROY);
}

// Returns the incarnation that has taken the locks over.
Task<Result<Incarnation>> run_reclaim(fs::FileSystem& file_system, Incarnation incarnation,
                                      std::shared_ptr<LockOwner> owner, token::FileLock lock) {
  std::set<Incarnation> previous_incarnations = owner->incarnations;
  // If this incarnation ends before the result arrives, the server may list either one as the holder.
  owner->incarnations.insert(incarnation);
  CO_RETURN_IF_ERROR(
      co_await file_system.reclaim_locks(lock, owner->locks, std::move(previous_incarnations)));
  co_return incarnation;
}

}  // namespace

LockHolderTable::LockHolderTable(const Environment& environment, fs::Node& node, OpenFileTable& files,
                                 CallTracker& calls, const std::string& mount_path, const std::string& device)
    : environment_(environment),
      node_(node),
      files_(files),
      calls_(calls),
      device_(parse_device_number(device)),
      file_(mount_path) {
  file_.take_previous_holders(std::bind_front(&LockHolderTable::adopt_holder, this));
}

bool LockHolderTable::adopt_holder(const LockHolder& holder) {
  // The kernel frees a superblock and its device number only after the last close.
  if (holder.file.device == device_) return true;
  const bool is_superblock_known = superblock_id_ != 0 && holder.superblock_id != 0;
  if (is_superblock_known && read_superblock_id(holder.file.device) != holder.superblock_id) return true;
  const uint64_t owner_id = files_.allocate_lock_owner_id();
  const Result<size_t> slot_index = file_.add_holder(holder);
  entries_[owner_id] = {.holder = holder,
                        .slot_index = slot_index.ok() ? std::optional(*slot_index) : std::nullopt};
  if (GYREFS_GUARD(adopted_lock_stop)) monitor_.add_lock(owner_id, holder, /*file_number=*/std::nullopt);
  return slot_index.ok();
}

Status LockHolderTable::add_holder(const Request& request, const std::shared_ptr<LockOwner>& owner,
                                   const token::FileLock& lock) {
  if (entries_.contains(owner->id)) return {};
  LockHolder holder{.file = identify_file(request.inode),
                    .superblock_id = superblock_id_,
                    .process_id = request.get_argument<fuse_lk_in>().lk.pid,
                    .grant_time = get_slewed_boot_time(),
                    .is_process_lock = owner->scope == LockScope::kProcess ? 1U : 0U};
  const OpenFileTable::OpenFile* const file = files_.find_file(request.get_argument<fuse_lk_in>().fh);
  if (file != nullptr && holder.is_process_lock == 0 &&
      (holder.grant_time - file->open_time) / 1ms <= INT32_MAX) {
    holder.opener_id = file->opener_id;
    holder.open_age_milliseconds = (holder.grant_time - file->open_time) / 1ms;
  }
  const auto is_second_open = [&](uint64_t number) {
    const OpenFileTable::OpenFile* const other = files_.find_file(number);
    return other != file && other->opener_id != 0 &&
           (other->opener_id == request.header.pid || other->opener_id == holder.process_id ||
            other->opener_id == holder.opener_id);
  };
  std::set<uint64_t> other_file_numbers;
  if (holder.is_process_lock == 0) {
    std::ranges::copy_if(files_.list_files(request.inode),
                         std::inserter(other_file_numbers, other_file_numbers.end()), is_second_open);
  }
  holder.may_have_other_description = other_file_numbers.empty() ? 0 : 1;
  const Result<size_t> slot_index = file_.add_holder(holder);
  if (!slot_index.ok()) {
    return calls_.refuse_call(request, ENOLCK,
                              fmt::format("a lock is granted only after its holder is recorded: {}",
                                          std::string(slot_index.status().message())));
  }
  owner->incarnations = {node_.get_incarnation()};
  entries_[owner->id] = {holder, *slot_index, owner, lock, std::move(other_file_numbers)};
  return {};
}

void LockHolderTable::record_descriptor_change(const Request& request, InodeId inode, uint64_t file_number) {
  const LockOwnerTable* const owners = entries_.empty() ? nullptr : files_.find_lock_owners(inode);
  if (owners == nullptr) return;
  const uint32_t thread_id = request.header.pid;
  const bool is_release = request.has_opcode(FUSE_RELEASE);
  // This saves a system call for each holder of a shared lock.
  const bool is_main_thread = is_release || is_thread_of_process(thread_id, thread_id);
  for (const uint64_t owner_id : owners->list_owner_ids()) {
    const auto position = entries_.find(owner_id);
    if (position == entries_.end() || position->second.owner == nullptr) continue;
    Entry& entry = position->second;
    LockHolder& holder = entry.holder;
    if (holder.is_process_lock != 0 || entry.may_be_closed) continue;
    if (is_release) {
      entry.other_file_numbers.erase(file_number);
    } else if (is_main_thread ? thread_id != holder.process_id
                              : !is_thread_of_process(thread_id, holder.process_id)) {
      continue;
    } else if (request.has_opcode(FUSE_FLUSH)) {
      entry.may_be_closed = !entry.other_file_numbers.contains(file_number);
    } else {
      entry.other_file_numbers.insert(file_number);
    }
    const uint32_t is_ambiguous = entry.may_be_closed || !entry.other_file_numbers.empty() ? 1 : 0;
    if (holder.may_have_other_description == is_ambiguous) continue;
    holder.may_have_other_description = is_ambiguous;
    if (entry.slot_index) file_.update_holder(*entry.slot_index, holder);
  }
}

void LockHolderTable::remove_holder(uint64_t owner_id) {
  const auto position = entries_.find(owner_id);
  if (position == entries_.end()) return;
  const Entry& entry = position->second;
  if (entry.slot_index) file_.remove_holder(*entry.slot_index);
  // A reclaim that has not started yet then requests nothing.
  if (entry.owner != nullptr) entry.owner->locks = {};
  entries_.erase(position);
  monitor_.remove_lock(owner_id);
  if (unconfirmed_owner_ids_.erase(owner_id) > 0 && unconfirmed_owner_ids_.empty())
    reclaims_finished_.notify_all();
}

void LockHolderTable::start_reclaims(const std::set<Incarnation>& incarnations) {
  reclaim_tasks_ = std::make_unique<TaskGroup>(environment_.tasks);
  for (const auto& [owner_id, entry] : entries_) {
    if (monitor_.has_lock(owner_id)) continue;
    entry.owner->incarnations.insert(incarnations.begin(), incarnations.end());
    unconfirmed_owner_ids_.insert(owner_id);
    reclaim_tasks_->spawn(reclaim_locks(entry));
  }
}

Task<> LockHolderTable::reclaim_locks(Entry entry) {
  const auto reclaim = [&node = node_, entry](fs::FileSystem& file_system) {
    return run_reclaim(file_system, node.get_incarnation(), entry.owner, entry.lock);
  };
  const Result<Incarnation> incarnation = co_await node_.run(reclaim, TimePoint::max());
  // After EIO, the incarnation has ended, and start_reclaims repeats the attempt.
  if (has_error(incarnation, EIO) || unconfirmed_owner_ids_.erase(entry.owner->id) == 0) co_return;
  if (incarnation.ok()) {
    environment_.count_event("reclaimed_lock_count");
    entry.owner->incarnations = {*incarnation};
  } else {
    environment_.count_event("lost_lock_count");
    monitor_.add_lock(entry.owner->id, entry.holder, entry.owner->file_number);
  }
  if (unconfirmed_owner_ids_.empty()) reclaims_finished_.notify_all();
}

Task<bool> LockHolderTable::wait_for_reclaims(TimePoint deadline) {
  while (!unconfirmed_owner_ids_.empty()) {
    if (!co_await reclaims_finished_.wait_until(deadline)) co_return false;
  }
  co_return true;
}

Task<Status> LockHolderTable::admit_request(const Request& request) {
  if ((unconfirmed_owner_ids_.empty() && !monitor_.is_mount_stopped()) || is_served_by_stopped_mount(request))
    co_return Status();
  if (monitor_.is_mount_stopped()) co_await monitor_.wait_for_search(request.deadline);
  if (GYREFS_GUARD(reclaim_before_request) && !monitor_.is_mount_stopped() &&
      !co_await wait_for_reclaims(request.deadline))
    co_return make_error(EIO, "the locks of the mount were not reclaimed in time after an expulsion");
  if (!monitor_.is_mount_stopped() || !GYREFS_GUARD(lost_lock_stop)) co_return Status();
  environment_.count_event("lost_lock_refusal_count");
  co_return calls_.refuse_call(
      request, EIO, "the mount has lost a file lock, and fails all calls until its holder releases it");
}

Task<Status> LockHolderTable::confirm_locks(uint64_t owner_id, TimePoint deadline) {
  if (unconfirmed_owner_ids_.contains(owner_id)) co_await wait_for_reclaims(deadline);
  const bool is_confirmed = !unconfirmed_owner_ids_.contains(owner_id) && !monitor_.has_lock(owner_id);
  co_return is_confirmed ? Status() : make_error(EIO, "the lock was lost in an expulsion");
}

Status LockHolderTable::bind_to_session(Request& request) const {
  if (GYREFS_GUARD(lost_lock_change) && (!unconfirmed_owner_ids_.empty() || monitor_.is_mount_stopped()))
    return make_error(EIO, "the node was expelled during the request, and had file locks");
  request.lock_session = entries_.empty() ? kNoIncarnation : node_.get_session();
  return {};
}

}  // namespace gyrefs::fuse
