#include "fuse/caller_inspector.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <climits>
#include <vector>

namespace gyrefs::fuse {
namespace {

constexpr size_t kMaxDescriptorCount = 128;

// Returns the RWF_ flags of the write of an io_submit call that the kernel is performing at `offset`.
uint64_t get_submitted_write_flags(uint32_t thread_id, const SystemCall& call, uint64_t offset) {
  const size_t count = std::min<uint64_t>(call.arguments[1], IOV_MAX);
  // NOLINTBEGIN(performance-no-int-to-ptr): the addresses belong to another process.
  const iovec remote_list{reinterpret_cast<void*>(call.arguments[2]), count * sizeof(uintptr_t)};
  std::vector<uintptr_t> addresses(count);
  const iovec local_list{addresses.data(), remote_list.iov_len};
  if (process_vm_readv(static_cast<pid_t>(thread_id), &local_list, 1, &remote_list, 1, 0) < 0) return 0;

  std::vector<iovec> remote_blocks;
  remote_blocks.reserve(count);
  for (const uintptr_t address : addresses) {
    remote_blocks.push_back({reinterpret_cast<void*>(address), sizeof(iocb)});
  }
  // NOLINTEND(performance-no-int-to-ptr)
  std::vector<iocb> blocks(count);
  const iovec local_blocks{blocks.data(), count * sizeof(iocb)};
  if (process_vm_readv(static_cast<pid_t>(thread_id), &local_blocks, 1, remote_blocks.data(), count, 0) < 0) {
    return 0;
  }
  // A write that names `offset` is taken to be the current one. Otherwise the kernel chose the offset.
  uint64_t flags = 0;
  for (const iocb& block : blocks) {
    if (block.aio_lio_opcode != IOCB_CMD_PWRITE && block.aio_lio_opcode != IOCB_CMD_PWRITEV) continue;
    if (static_cast<uint64_t>(block.aio_offset) == offset) return block.aio_rw_flags;
    flags |= block.aio_rw_flags & RWF_APPEND;
  }
  return flags;
}

}  // namespace

std::optional<SystemCall> parse_system_call(std::string_view text) {
  // The number, six arguments, the stack pointer and the program counter.
  const std::vector<absl::string_view> fields =
      absl::StrSplit(absl::string_view(text.data(), text.size()), ' ');
  SystemCall call;
  // The worker threads of io_uring have no stack pointer, and show the registers of their creator.
  if (fields[0] == "-1" || (fields.size() == 9 && fields[7] == "0x0")) return call;
  if (fields.size() != 9 || !absl::SimpleAtoi(fields[0], &call.number)) return {};
  for (size_t index = 0; index < call.arguments.size(); ++index) {
    if (!absl::SimpleHexAtoi(fields[index + 1], &call.arguments[index])) return {};
  }
  return call;
}

Task<std::optional<SystemCall>> CallerInspector::get_system_call(uint32_t thread_id) {
  // The thread is still running if it was preempted between queuing its request and going to sleep.
  for (Duration delay = 10us;; delay *= 2) {
    const std::string text = read_system_call_file(thread_id);
    if (!text.starts_with("running") || delay > environment_.config.operation_timeout / 8) {
      co_return parse_system_call(text);
    }
    environment_.count_event("caller_inspection_retry_count");
    co_await environment_.runtime.sleep_for(delay);
  }
}

Task<uint64_t> CallerInspector::get_write_flags(uint32_t thread_id, uint64_t offset) {
  const std::optional<SystemCall> call = co_await get_system_call(thread_id);
  if (call && call->number == SYS_pwritev2) co_return call->arguments[5];
  if (call && call->number == SYS_io_submit) co_return get_submitted_write_flags(thread_id, *call, offset);
  co_return 0;
}

std::string CallerInspector::read_system_call_file(uint32_t thread_id) {
  std::array<char, 256> text{};
  ssize_t size = -1;
  if (const auto entry = descriptors_.find(thread_id); entry != descriptors_.end()) {
    size = pread(entry->second, text.data(), text.size(), 0);
    // The thread may have ended, and another may have its id.
    if (size < 0) close(descriptors_.extract(entry).mapped());
  }
  if (size < 0) {
    if (descriptors_.size() >= kMaxDescriptorCount) close_descriptors();
    const int descriptor = open(absl::StrCat("/proc/", thread_id, "/syscall").c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor >= 0) {
      descriptors_[thread_id] = descriptor;
      size = pread(descriptor, text.data(), text.size(), 0);
    }
  }
  if (size < 0) environment_.count_event("caller_inspection_failure_count");
  return {text.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))};
}

void CallerInspector::close_descriptors() {
  for (const auto& [thread_id, descriptor] : descriptors_) close(descriptor);
  descriptors_.clear();
}

}  // namespace gyrefs::fuse
