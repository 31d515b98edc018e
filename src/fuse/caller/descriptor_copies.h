#pragma once

#include "fuse/channel/request.h"

// /proc shows the file of a descriptor, but not its open file description. The daemon finds that with an
// ioctl through a copy of the descriptor. See docs/internals/lost-locks.md.
namespace gyrefs::fuse {

// The st_dev and st_ino of a file.
struct FileIdentity {
  auto operator<=>(const FileIdentity&) const = default;

  uint64_t device = 0;
  uint64_t inode = 0;
};

// The arguments are those of statx. FUSE sends no request, so this also works on a dead mount.
Result<FileIdentity> get_file_identity(int directory, const std::string& path);

// Returns a copy of `descriptor` of the thread `thread_id`, which the caller closes. Blocks.
Result<int> copy_descriptor(uint32_t thread_id, int descriptor);

// Owns copies of other processes' descriptors. Only for a thread of BlockingThreadPool.
class DescriptorCopies {
 public:
  DescriptorCopies() = default;
  DescriptorCopies(const DescriptorCopies&) = delete;
  DescriptorCopies& operator=(const DescriptorCopies&) = delete;
  // Closes the copies in another thread, because close may wait for an inode lock that the caller holds.
  ~DescriptorCopies();

  // Returns the number in OpenFileTable of `descriptor` of the thread `thread_id`. `file` must be on this
  // daemon's mount. Fails with EBADF if the descriptor is not an open of `file`, and with another error if
  // the daemon may not trace the thread. Blocks.
  Result<uint64_t> get_file_number(uint32_t thread_id, int descriptor, FileIdentity file);

 private:
  std::vector<int> copies_;
  // The time of the first get_file_number.
  std::optional<TimePoint> start_time_;
};

// Returns true if a DescriptorCopies that has started between `begin` and `end` has not closed its copies.
bool has_open_copies(TimePoint begin, TimePoint end);

// Returns the reply if `request` comes from DescriptorCopies, and nullopt otherwise.
std::optional<Reply> answer_copy_request(const Request& request);

}  // namespace gyrefs::fuse
