#include "fuse/lock_holders/lock_holder_file.h"

#include <fcntl.h>
#include <spdlog/fmt/fmt.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

#include "base/checksum.h"
#include "runtime/linux/clocks.h"

namespace gyrefs::fuse {
namespace {

// A changed layout needs another name prefix.
static_assert(sizeof(LockHolder) == 56 && std::has_unique_object_representations_v<LockHolder>);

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
std::string make_holder_file_prefix(const std::string& mount_path) {
  std::string key;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> key;
  std::error_code error;
  key += std::filesystem::read_symlink("/proc/self/ns/pid", error).string() + mount_path;
  return fmt::format("holders-{:016x}-", compute_crc64(key.data(), key.size()));
}

}  // namespace

LockHolderFile::LockHolderFile(const std::string& mount_path, spdlog::logger& logger)
    : logger_(logger),
      directory_(create_runtime_directory()),
      name_prefix_(make_holder_file_prefix(mount_path)),
      path_(directory_ / fmt::format("{}{}", name_prefix_, get_boot_time().time_since_epoch().count())) {
  open_own_file();
  open_previous_files();
}

LockHolderFile::~LockHolderFile() {
  for (const PreviousFile& file : previous_files_) close(file.descriptor);
  if (descriptor_ < 0) return;
  if (free_slot_indexes_.size() == slot_count_) unlink(path_.c_str());
  close(descriptor_);
}

void LockHolderFile::open_own_file() {
  if (descriptor_ >= 0 || directory_.empty()) return;
  descriptor_ = open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor_ >= 0) flock(descriptor_, LOCK_EX | LOCK_NB);
}

void LockHolderFile::open_previous_files() {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory_, error); !error && entry != end(entry);
       entry.increment(error)) {
    if (entry->path() == path_ || !entry->path().filename().string().starts_with(name_prefix_)) continue;
    const int descriptor = open(entry->path().c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor >= 0) previous_files_.push_back({entry->path(), descriptor});
  }
}

void LockHolderFile::take_previous_holders(const std::function<void(const LockHolder&)>& adopt) {
  for (PreviousFile& file : previous_files_) {
    const bool is_daemon_running = flock(file.descriptor, LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
    if (std::exchange(file.is_read, true) && is_daemon_running) continue;
    LockHolder holder;
    for (off_t offset = 0; pread(file.descriptor, &holder, sizeof(holder), offset) == sizeof(holder);
         offset += sizeof(holder)) {
      if (holder.file.inode != 0) adopt(holder);
    }
    if (is_daemon_running) continue;
    unlink(file.path.c_str());
    close(std::exchange(file.descriptor, -1));
  }
  std::erase_if(previous_files_, [](const PreviousFile& file) { return file.descriptor < 0; });
}

size_t LockHolderFile::add_holder(const LockHolder& holder) {
  if (free_slot_indexes_.empty()) free_slot_indexes_.push_back(slot_count_++);
  const size_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  write_slot(slot_index, holder);
  return slot_index;
}

void LockHolderFile::remove_holder(size_t slot_index) {
  free_slot_indexes_.push_back(slot_index);
  write_slot(slot_index, {});
}

std::filesystem::path LockHolderFile::get_fork_file_path() const {
  return directory_.empty() ? directory_
                            : directory_ / ("forks-of-" + name_prefix_.substr(0, name_prefix_.size() - 1));
}

void LockHolderFile::write_slot(size_t slot_index, const LockHolder& holder) {
  open_own_file();
  const auto offset = static_cast<off_t>(slot_index * sizeof(holder));
  if (descriptor_ >= 0 && pwrite(descriptor_, &holder, sizeof(holder), offset) == sizeof(holder)) return;
  if (std::exchange(has_logged_failure_, true)) return;
  logger_.warn("cannot record lock holders in {}, so a restarted daemon will not refuse their changes: {}",
               directory_.empty() ? "/run or /dev/shm" : path_.string(),
               std::strerror(directory_.empty() ? EACCES : errno));
}

}  // namespace gyrefs::fuse
