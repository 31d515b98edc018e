#include "fuse/caller/ring_reader.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "fuse/caller/descriptor_copies.h"
#include "runtime/linux/descriptor_table.h"
#include "runtime/linux/raw_calls.h"

namespace gyrefs::fuse {
namespace {

// Returns the inode of all eventfd descriptors. Before Linux 5.12, every ring has it too.
FileIdentity get_anonymous_inode() {
  const auto descriptor = static_cast<int>(syscall(SYS_eventfd2, 0, O_CLOEXEC));
  if (descriptor < 0) return {};
  const FileIdentity identity = get_file_identity(descriptor, "").value_or(FileIdentity());
  close_raw(descriptor);
  return identity;
}

}  // namespace

RingReader::~RingReader() {
  for (const auto& [inode_number, copy] : copies_) {
    if (copy) close_raw(*copy);
  }
}

bool RingReader::read_through_descriptor(const RingMapping& mapping, std::span<std::byte> target) {
  const auto [entry, is_new] = copies_.try_emplace(mapping.inode_number);
  std::optional<int>& copy = entry->second;
  if (is_new) copy = copy_ring_descriptor(mapping.inode_number);
  if (!copy) return false;
  // Some kernels map a queue only as a whole.
  void* const address =
      mmap(nullptr, mapping.size, PROT_READ, MAP_SHARED, *copy, static_cast<off_t>(mapping.offset));
  if (address == MAP_FAILED) return false;
  // The process chooses mapping.size. A page beyond the queue gives EFAULT here, and a signal in memcpy.
  const iovec source{address, target.size()};
  const iovec destination{target.data(), target.size()};
  const ssize_t copied_size = process_vm_writev(getpid(), &source, 1, &destination, 1, 0);
  munmap(address, mapping.size);
  return copied_size == std::ssize(target);
}

std::optional<int> RingReader::copy_ring_descriptor(uint64_t inode_number) const {
  const FileIdentity anonymous_inode = get_anonymous_inode();
  const FileIdentity ring{anonymous_inode.device, inode_number};
  if (ring == anonymous_inode) return std::nullopt;
  const std::string directory = thread_.get_file_path("fd");
  for (const int descriptor : list_numbered_entries(directory).value_or(std::vector<int>())) {
    if (get_file_identity(AT_FDCWD, directory + "/" + std::to_string(descriptor)).value_or(FileIdentity()) !=
        ring)
      continue;
    const Result<int> copy = copy_descriptor(thread_.get_id(), descriptor);
    if (!copy.ok()) continue;
    // The process may have reused `descriptor`, and no other file must be mapped.
    if (get_file_identity(*copy, "").value_or(FileIdentity()) == ring) return *copy;
    close_raw(*copy);
  }
  return std::nullopt;
}

}  // namespace gyrefs::fuse
