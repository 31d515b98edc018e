#include "fuse/lock_holders/holder_search.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/kcmp.h>
#include <spdlog/fmt/fmt.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>
#include <set>

#include "runtime/linux/descriptor_table.h"
#include "runtime/linux/proc_directory.h"
#include "runtime/linux/raw_calls.h"

namespace gyrefs::fuse {
namespace {

constexpr uint32_t kInitProcessId = 1;

struct ProcessRecord {
  ProcessIdentity identity;
  uint32_t parent_id = 0;
  std::string name;
};

struct ThreadDescriptor {
  uint32_t thread_id = 0;
  int descriptor = 0;
};

// The paths of the locked files that a process uses, and its descriptors of them.
struct UsedFiles {
  std::map<FileIdentity, std::vector<ThreadDescriptor>> descriptors;
  std::map<FileIdentity, std::string> open_files;
  std::map<FileIdentity, std::string> mapped_files;
};

// Any other error, such as ENOMEM, could hide a holder, so it fails the search.
Status ignore_hidden_process(const Status& status) {
  for (const int error_number : {ENOENT, ESRCH, EACCES, EPERM}) {
    if (has_error(status, error_number)) return {};
  }
  return status;
}

// Fails with ESRCH for a zombie without other threads.
Result<ProcessRecord> read_process_record(const CallerThread& observer, uint32_t process_id) {
  // The indexes in /proc/PID/stat after the command name.
  constexpr size_t kParentIndex = 1;
  constexpr size_t kThreadCountIndex = 17;
  constexpr size_t kStartTimeIndex = 19;
  ASSIGN_OR_RETURN(const std::string text,
                   observer.get_other_thread(process_id, IdNamespace::kDaemon).read_file("stat"));
  const size_t name_begin = text.find('(') + 1;
  const size_t name_end = text.rfind(')');
  const std::vector<std::string> fields = absl::StrSplit(text.substr(name_end + 1), ' ', absl::SkipEmpty());
  ProcessRecord record{.name = text.substr(name_begin, name_end - name_begin)};
  int64_t start_ticks = 0;
  if (fields.size() <= kStartTimeIndex || !absl::SimpleAtoi(fields[kParentIndex], &record.parent_id) ||
      !absl::SimpleAtoi(fields[kStartTimeIndex], &start_ticks)) {
    return make_error(EPROTO, "unknown format of /proc/PID/stat");
  }
  // A process that is being removed has the thread count 0.
  const bool has_other_threads = fields[kThreadCountIndex] != "0" && fields[kThreadCountIndex] != "1";
  if ((fields.front() == "Z" || fields.front() == "X") && !has_other_threads) return make_error(ESRCH);
  record.identity = {process_id, TimePoint(Duration(1s) / sysconf(_SC_CLK_TCK) * start_ticks)};
  return record;
}

// A success shows that everything that was read under process.id since its record belongs to `process`.
Status verify_identity(const CallerThread& observer, ProcessIdentity process) {
  ASSIGN_OR_RETURN(const ProcessRecord record, read_process_record(observer, process.id));
  return record.identity == process ? Status() : make_error(ESRCH);
}

// Returns false if `thread` has no descriptor at all.
Result<bool> read_open_files(const CallerThread& thread, const std::set<FileIdentity>& files,
                             UsedFiles& used) {
  ASSIGN_OR_RETURN(const std::vector<int> descriptors, list_numbered_entries(thread.get_file_path("fd")));
  for (const int descriptor : descriptors) {
    const std::string link_path = thread.get_file_path(fmt::format("fd/{}", descriptor));
    const Result<FileIdentity> file = get_file_identity(AT_FDCWD, link_path);
    if (!file.ok() || !files.contains(*file)) continue;
    // The link of an O_PATH descriptor, which cannot have a lock, has no permissions.
    struct stat status{};
    if (lstat(link_path.c_str(), &status) != 0 || (status.st_mode & S_IRWXU) == 0) continue;
    used.descriptors[*file].push_back({thread.get_id(), descriptor});
    std::error_code error;
    used.open_files.emplace(*file, std::filesystem::read_symlink(link_path, error));
  }
  return !descriptors.empty();
}

// Returns false if `thread` has no mapping at all.
Result<bool> read_mapped_files(const CallerThread& thread, const std::set<FileIdentity>& files,
                               UsedFiles& used) {
  ASSIGN_OR_RETURN(const std::string text, thread.read_file("maps"));
  for (const auto line : absl::StrSplit(text, '\n')) {
    // The address range, the permissions, the offset, the device, the inode and the path.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 5));
    if (fields.size() < 6) continue;
    const std::pair<std::string, std::string> device = absl::StrSplit(fields[3], ':');
    uint32_t major_number = 0;
    uint32_t minor_number = 0;
    FileIdentity file;
    if (!absl::SimpleHexAtoi(device.first, &major_number) ||
        !absl::SimpleHexAtoi(device.second, &minor_number) || !absl::SimpleAtoi(fields[4], &file.inode))
      continue;
    file.device = makedev(major_number, minor_number);
    if (files.contains(file)) used.mapped_files.emplace(file, absl::StripLeadingAsciiWhitespace(fields[5]));
  }
  return !text.empty();
}

Result<bool> read_thread_files(const CallerThread& thread, const std::set<FileIdentity>& files,
                               UsedFiles& used) {
  ASSIGN_OR_RETURN(const bool has_descriptors, read_open_files(thread, files, used));
  ASSIGN_OR_RETURN(const bool has_mappings, read_mapped_files(thread, files, used));
  return has_descriptors || has_mappings;
}

// A main thread that has exited shows no files, so the next thread is read then. So is a thread with
// a private descriptor table.
Result<UsedFiles> read_used_files(const CallerThread& observer, ProcessIdentity process,
                                  const std::set<FileIdentity>& files) {
  ASSIGN_OR_RETURN(const std::vector<int> thread_ids,
                   list_numbered_entries(fmt::format("{}/{}/task", get_proc_directory(), process.id)));
  UsedFiles used;
  std::optional<int> running_id;
  for (const int thread_id : thread_ids) {
    if (running_id && syscall(SYS_kcmp, *running_id, thread_id, KCMP_FILES, 0, 0) <= 0) continue;
    const CallerThread thread = observer.get_other_thread(thread_id, IdNamespace::kDaemon);
    const Result<bool> is_running =
        running_id ? read_open_files(thread, files, used) : read_thread_files(thread, files, used);
    RETURN_IF_ERROR(ignore_hidden_process(is_running.status()));
    if (!running_id && is_running.value_or(false)) running_id = thread_id;
  }
  if (!used.open_files.empty() || !used.mapped_files.empty())
    RETURN_IF_ERROR(verify_identity(observer, process));
  return used;
}

class ProcessTree {
 public:
  explicit ProcessTree(const CallerThread& observer) : observer_(observer) {}

  Status read_processes() {
    ASSIGN_OR_RETURN(const std::vector<int> process_ids, list_numbered_entries(get_proc_directory()));
    for (const int process_id : process_ids) {
      Result<ProcessRecord> record = read_process_record(observer_, process_id);
      RETURN_IF_ERROR(ignore_hidden_process(record.status()));
      if (!record.ok()) continue;
      child_ids_.emplace(record->parent_id, process_id);
      records_.emplace(process_id, *std::move(record));
    }
    if (const auto daemon = records_.find(getpid()); daemon != records_.end()) {
      for (const FoundProcess& process : list_subtree({.identity = daemon->second.identity}))
        records_.erase(process.identity.id);
    }
    records_.erase(kInitProcessId);
    return {};
  }

  const std::map<uint32_t, ProcessRecord>& get_records() const { return records_; }

  // Returns `root` and its descendants, with the file_path of `root`. Returns nothing if `root` has exited.
  std::vector<FoundProcess> list_subtree(const FoundProcess& root) const {
    const auto root_record = records_.find(root.identity.id);
    if (root_record == records_.end() || root_record->second.identity != root.identity) return {};
    std::vector<FoundProcess> processes{root};
    std::set<uint32_t> listed_ids{root.identity.id};
    for (size_t index = 0; index < processes.size(); ++index) {
      const ProcessIdentity parent = processes[index].identity;
      auto [child_id, end] = child_ids_.equal_range(parent.id);
      if (child_id == end || !verify_identity(observer_, parent).ok()) continue;
      for (; child_id != end; ++child_id) {
        const auto child = records_.find(child_id->second);
        if (child != records_.end() && child->second.identity.start_time >= parent.start_time &&
            listed_ids.insert(child->first).second)
          processes.push_back({child->second.identity, child->second.name, root.file_path});
      }
    }
    return processes;
  }

 private:
  const CallerThread& observer_;
  // By process id.
  std::map<uint32_t, ProcessRecord> records_;
  // By the id of the parent.
  std::multimap<uint32_t, uint32_t> child_ids_;
};

bool is_locker(ProcessIdentity process, const LockHolder& lock) {
  return process.id == lock.process_id && process.start_time <= lock.grant_time;
}

// As the shell in `exec 9>lock; flock 9`, the opener can keep a lock whose requester has exited.
bool is_opener(ProcessIdentity process, const LockHolder& lock) {
  return process.id == lock.opener_id &&
         process.start_time <= lock.grant_time - 1ms * lock.open_age_milliseconds;
}

// A process that has the file of a lock.
struct FileUser {
  FoundProcess process;
  uint32_t parent_id = 0;
  std::vector<ThreadDescriptor> descriptors;
  // /proc does not show the open file description of a mapping.
  bool has_mapping = false;
};

// Copies each descriptor of one file once, however many locks that file has.
class FileNumberCache {
 public:
  explicit FileNumberCache(FileIdentity file) : file_(file) {}

  const Result<uint64_t>& get_file_number(ThreadDescriptor descriptor) {
    const auto [entry, is_new] = numbers_.try_emplace({descriptor.thread_id, descriptor.descriptor});
    if (is_new) entry->second = copies_.get_file_number(descriptor.thread_id, descriptor.descriptor, file_);
    return entry->second;
  }

 private:
  const FileIdentity file_;
  DescriptorCopies copies_;
  std::map<std::pair<uint32_t, int>, Result<uint64_t>> numbers_;
};

enum class Ownership : uint8_t { kNone, kPossible, kCertain };

// `is_locked(descriptor)` returns whether a descriptor has the open file description of the lock.
Ownership classify_user(const FileUser& user,
                        const std::function<Result<bool>(ThreadDescriptor)>& is_locked) {
  Ownership ownership = user.has_mapping ? Ownership::kPossible : Ownership::kNone;
  for (const ThreadDescriptor descriptor : user.descriptors) {
    const Result<bool> result = is_locked(descriptor);
    if (result.value_or(false)) return Ownership::kCertain;
    if (!result.ok()) ownership = Ownership::kPossible;
  }
  return ownership;
}

// Returns true if `descriptor` shares its open file description with one of `others`. Fails if one of them is
// no descriptor of `file` any more.
Result<bool> shares_description(ThreadDescriptor descriptor, std::vector<ThreadDescriptor> others,
                                FileIdentity file) {
  for (const ThreadDescriptor other : others) {
    const int64_t order = syscall(SYS_kcmp, descriptor.thread_id, other.thread_id, KCMP_FILE,
                                  descriptor.descriptor, other.descriptor);
    if (order < 0) return make_error(errno);
    if (order == 0) return true;
  }
  others.push_back(descriptor);
  for (const auto [thread_id, number] : others) {
    ASSIGN_OR_RETURN(
        const FileIdentity current_file,
        get_file_identity(AT_FDCWD, fmt::format("{}/{}/fd/{}", get_proc_directory(), thread_id, number)));
    if (current_file != file) return make_error(EBADF);
  }
  return false;
}

// A dead mount does not identify a description, so the descriptors of `locker`, which may be null, stand for
// that of the lock.
Ownership classify_user_of_dead_mount(const ProcessTree& tree, const FileUser& user, const FileUser* locker,
                                      const SearchedLock& lock) {
  const ProcessIdentity process = user.process.identity;
  if (locker == &user) return Ownership::kCertain;
  if (locker == nullptr || locker->has_mapping || lock.holder.may_have_other_description != 0)
    return lock.bystanders.contains(process) ? Ownership::kNone : Ownership::kPossible;
  const Ownership ownership = classify_user(user, [&](ThreadDescriptor descriptor) {
    return shares_description(descriptor, locker->descriptors, lock.holder.file);
  });
  // The locker may have passed the lock to a child, and have opened the file again.
  const bool may_be_descendant =
      std::ranges::count(tree.list_subtree(locker->process), process, &FoundProcess::identity) > 0 ||
      (user.parent_id == kInitProcessId && process.start_time >= locker->process.identity.start_time);
  return may_be_descendant ? std::max(ownership, Ownership::kPossible) : ownership;
}

void add_lock_result(const ProcessTree& tree, uint64_t key, const SearchedLock& lock,
                     const std::vector<FileUser>& users, FileNumberCache& numbers,
                     HolderSearchResult& result) {
  // This read follows the search, so an equal id shows that no other mount has had the device number.
  const uint64_t superblock_id = read_superblock_id(lock.holder.file.device);
  const bool is_mount_known = superblock_id != 0 && lock.holder.superblock_id != 0;
  if (is_mount_known && superblock_id != lock.holder.superblock_id) return;
  const auto locker = std::ranges::find_if(
      users, [&](const FileUser& user) { return is_locker(user.process.identity, lock.holder); });
  const auto has_file_number = [&](ThreadDescriptor descriptor) -> Result<bool> {
    ASSIGN_OR_RETURN(const uint64_t number, numbers.get_file_number(descriptor));
    return number == lock.file_number;
  };
  std::map<Ownership, std::vector<FoundProcess>> processes;
  for (const FileUser& user : users) {
    if (lock.holder.is_process_lock != 0 &&
        (!is_locker(user.process.identity, lock.holder) || user.descriptors.empty()))
      continue;
    const Ownership ownership =
        lock.holder.is_process_lock != 0 ? Ownership::kCertain
        : lock.file_number
            ? classify_user(user, has_file_number)
            : classify_user_of_dead_mount(tree, user, locker == users.end() ? nullptr : &*locker, lock);
    if (ownership != Ownership::kNone) {
      processes[ownership].push_back(user.process);
    } else if (!lock.file_number) {
      result.bystanders[key].insert(user.process.identity);
    }
  }
  if (processes.empty()) return;
  const std::vector<FoundProcess>& holders = processes.rbegin()->second;
  FoundHolders& found = result.locks[key] = {.first_holder = holders.front(),
                                             .is_certain = processes.contains(Ownership::kCertain)};
  for (const FoundProcess& holder : holders) {
    if (is_locker(holder.identity, lock.holder)) found.first_holder = holder;
    if (is_mount_known || is_locker(holder.identity, lock.holder))
      std::ranges::move(tree.list_subtree(holder), std::back_inserter(found.targets));
  }
}

// Returns true if a socket of `process` has an unread message with descriptors. Needs Linux 5.6.
bool has_unread_descriptors(const CallerThread& observer, ProcessIdentity process) {
  const CallerThread thread = observer.get_other_thread(process.id, IdNamespace::kDaemon);
  const auto has_message = [&](int descriptor) {
    std::error_code error;
    const std::string link_path = thread.get_file_path(fmt::format("fd/{}", descriptor));
    if (!std::filesystem::read_symlink(link_path, error).string().starts_with("socket:")) return false;
    const std::string text = thread.read_file(fmt::format("fdinfo/{}", descriptor)).value_or("");
    return find_labelled_number(text, "scm_fds:").value_or(0) > 0;
  };
  return std::ranges::any_of(list_numbered_entries(thread.get_file_path("fd")).value_or(std::vector<int>()),
                             has_message);
}

// A socket message or an io_uring instance can keep a lock without a descriptor in /proc. A running mount has
// not seen its release, so the process that has requested it stands for the holder. Without that evidence, or
// for the opener, the process must have such a message.
void add_hidden_holder(const CallerThread& observer, const ProcessTree& tree, uint64_t key,
                       const SearchedLock& lock, HolderSearchResult& result) {
  const LockHolder& holder = lock.holder;
  if (result.locks.contains(key)) return;
  // The kernel frees the superblock of a dead mount after its last close.
  if (!lock.file_number && (holder.is_process_lock != 0 || holder.superblock_id == 0 ||
                            read_superblock_id(holder.file.device) != holder.superblock_id))
    return;
  for (const uint32_t process_id : {holder.process_id, holder.opener_id}) {
    const auto record = tree.get_records().find(process_id);
    if (record == tree.get_records().end()) continue;
    const ProcessIdentity identity = record->second.identity;
    if (!is_locker(identity, holder) && !is_opener(identity, holder)) continue;
    if (!(lock.file_number && is_locker(identity, holder)) && !has_unread_descriptors(observer, identity))
      continue;
    const FoundProcess process{identity, record->second.name, fmt::format("inode {}", holder.file.inode)};
    result.locks[key] = {.first_holder = process, .targets = tree.list_subtree(process), .is_certain = false};
    return;
  }
}

Result<HolderSearchResult> search_processes(const CallerThread& observer,
                                            const std::map<uint64_t, SearchedLock>& locks,
                                            const std::vector<FoundProcess>& signalled_processes) {
  ProcessTree tree(observer);
  RETURN_IF_ERROR(tree.read_processes());
  std::set<FileIdentity> files;
  std::map<FileIdentity, std::vector<uint64_t>> keys_by_file;
  for (const auto& [key, lock] : locks) {
    files.insert(lock.holder.file);
    keys_by_file[lock.holder.file].push_back(key);
  }
  std::map<FileIdentity, std::vector<FileUser>> users_by_file;
  for (const auto& [process_id, record] : tree.get_records()) {
    const auto may_have_lock = [process = record.identity](const auto& entry) {
      return entry.second.holder.is_process_lock == 0 || is_locker(process, entry.second.holder);
    };
    if (std::ranges::none_of(locks, may_have_lock)) continue;
    Result<UsedFiles> used = read_used_files(observer, record.identity, files);
    RETURN_IF_ERROR(ignore_hidden_process(used.status()));
    if (!used.ok()) continue;
    std::map<FileIdentity, std::string> paths = used->open_files;
    paths.insert(used->mapped_files.begin(), used->mapped_files.end());
    for (const auto& [file, path] : paths) {
      users_by_file[file].push_back({{record.identity, record.name, path},
                                     record.parent_id,
                                     used->descriptors[file],
                                     used->mapped_files.contains(file)});
    }
  }
  HolderSearchResult result;
  for (const auto& [file, users] : users_by_file) {
    FileNumberCache numbers(file);
    for (const uint64_t key : keys_by_file.at(file))
      add_lock_result(tree, key, locks.at(key), users, numbers, result);
  }
  for (const auto& [key, lock] : locks) add_hidden_holder(observer, tree, key, lock, result);
  for (const FoundProcess& process : signalled_processes)
    std::ranges::move(tree.list_subtree(process), std::back_inserter(result.survivors));
  return result;
}

}  // namespace

// Each FUSE superblock registers a backing device, and sysfs gives each new entry a new inode number.
uint64_t read_superblock_id(uint64_t device) {
  struct stat status{};
  const std::string path = fmt::format("/sys/class/bdi/{}:{}", major(device), minor(device));
  return stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

Result<HolderSearchResult> find_holders(const CallerThread& observer,
                                        const std::map<uint64_t, SearchedLock>& locks,
                                        const std::vector<FoundProcess>& signalled_processes) {
  ASSIGN_OR_RETURN(HolderSearchResult result, search_processes(observer, locks, signalled_processes));
  if (result.locks.size() == locks.size()) return result;
  // One pass can miss a descriptor that a parent passes to a new child before it exits.
  return search_processes(observer, locks, result.survivors);
}

// The descriptor of /proc/PID is a pidfd, so it names the process whose identity is verified after the open.
Status send_signal(const CallerThread& observer, ProcessIdentity process, int signal_number) {
  const int pidfd = open_raw(fmt::format("{}/{}", get_proc_directory(), process.id).c_str(), O_DIRECTORY);
  if (pidfd < 0) return make_error(errno == ENOENT ? ESRCH : errno);
  const absl::Cleanup close_pidfd = [pidfd] { close_raw(pidfd); };
  const Status status = verify_identity(observer, process);
  if (!status.ok()) return has_error(status, ENOENT) ? make_error(ESRCH) : status;
  return syscall(SYS_pidfd_send_signal, pidfd, signal_number, nullptr, 0) == 0 ? Status() : make_error(errno);
}

}  // namespace gyrefs::fuse
