#include "fuse/lock_holders/lock_holder_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spdlog/fmt/fmt.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <fstream>

#include "base/checksum.h"
#include "runtime/linux/clocks.h"

namespace gyrefs::fuse {
namespace {

// A changed layout needs another name prefix.
static_assert(sizeof(LockHolder) == 48 && std::has_unique_object_representations_v<LockHolder>);

// The slot of the files "holders-*", which release 0.1.0 writes.
struct FormerLockHolder {
  explicit operator LockHolder() const {
    return {.file = file,
            .process_id = static_cast<uint32_t>(process_id),
            .grant_time = grant_time,
            .is_process_lock = is_process_lock};
  }

  FileIdentity file;
  uint64_t process_id = 0;
  TimePoint grant_time;
  std::array<uint32_t, 5> unused{};
  uint32_t is_process_lock = 0;
};
static_assert(sizeof(FormerLockHolder) == 56);

// Returns a directory to which only this user has access, or an empty path.
std::filesystem::path create_runtime_directory() {
  for (const std::string& path :
       {std::string("/run/gyrefs-locks"), fmt::format("/dev/shm/gyrefs-locks-{}", geteuid())}) {
    mkdir(path.c_str(), S_IRWXU);
    struct stat status{};
    if (lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) && status.st_uid == geteuid() &&
        (status.st_mode & (S_IRWXG | S_IRWXO)) == 0 && access(path.c_str(), W_OK) == 0) {
      return path;
    }
  }
  return {};
}

// Process ids and device numbers have a meaning only within one boot and one PID namespace.
std::string make_mount_key(const std::string& mount_path) {
  std::string key;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> key;
  std::error_code error;
  key += std::filesystem::read_symlink("/proc/self/ns/pid", error).string() + mount_path;
  return fmt::format("{:016x}", compute_crc64(key.data(), key.size()));
}

template <typename Slot>
void take_holders_of_file(const std::filesystem::path& path,
                          const std::function<bool(const LockHolder&)>& adopt) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return;
  const absl::Cleanup close_file = [descriptor] { close(descriptor); };
  if (flock(descriptor, LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK) return;
  bool are_all_adopted = true;
  Slot slot;
  while (read(descriptor, &slot, sizeof(slot)) == sizeof(slot)) {
    if (slot.file.inode != 0) are_all_adopted &= adopt(static_cast<LockHolder>(slot));
  }
  if (are_all_adopted) unlink(path.c_str());
}

}  // namespace

LockHolderFile::LockHolderFile(const std::string& mount_path)
    : directory_(create_runtime_directory()),
      mount_key_(make_mount_key(mount_path)),
      path_(directory_ / fmt::format("locks-{}-{}", mount_key_, get_boot_time().time_since_epoch().count())) {
}

LockHolderFile::~LockHolderFile() {
  if (descriptor_ < 0) return;
  if (free_slot_indexes_.size() == slot_count_) unlink(path_.c_str());
  close(descriptor_);
}

void LockHolderFile::take_previous_holders(const std::function<bool(const LockHolder&)>& adopt) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error); !error && entry != end(entry);
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (name.starts_with("locks-" + mount_key_)) take_holders_of_file<LockHolder>(entry->path(), adopt);
    if (name.starts_with("holders-" + mount_key_))
      take_holders_of_file<FormerLockHolder>(entry->path(), adopt);
    if (name.starts_with("forks-of-holders-" + mount_key_)) unlink(entry->path().c_str());
  }
}

Result<size_t> LockHolderFile::add_holder(const LockHolder& holder) {
  if (free_slot_indexes_.empty()) free_slot_indexes_.push_back(slot_count_++);
  const size_t slot_index = free_slot_indexes_.back();
  RETURN_IF_ERROR(write_slot(slot_index, holder));
  free_slot_indexes_.pop_back();
  return slot_index;
}

// The slot exists, so this write needs no space.
void LockHolderFile::update_holder(size_t slot_index, const LockHolder& holder) {
  write_slot(slot_index, holder).IgnoreError();
}

// A slot that is not cleared stops the next daemon only while a process has its file open.
void LockHolderFile::remove_holder(size_t slot_index) {
  free_slot_indexes_.push_back(slot_index);
  write_slot(slot_index, {}).IgnoreError();
}

Status LockHolderFile::write_slot(size_t slot_index, const LockHolder& holder) {
  if (directory_.empty()) return make_error(EACCES, "cannot create a private directory in /run or /dev/shm");
  if (descriptor_ < 0) {
    descriptor_ = open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
    if (descriptor_ < 0)
      return make_error(errno, fmt::format("cannot create {}: {}", path_.string(), std::strerror(errno)));
    flock(descriptor_, LOCK_EX);
  }
  const ssize_t size =
      pwrite(descriptor_, &holder, sizeof(holder), static_cast<off_t>(slot_index * sizeof(holder)));
  if (size == sizeof(holder)) return {};
  const int error_number = size < 0 ? errno : ENOSPC;
  return make_error(error_number,
                    fmt::format("cannot write {}: {}", path_.string(), std::strerror(error_number)));
}

}  // namespace gyrefs::fuse
