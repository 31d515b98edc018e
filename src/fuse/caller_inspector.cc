#include "fuse/caller_inspector.h"

#include <linux/aio_abi.h>
#include <sys/syscall.h>

#include <climits>

namespace gyrefs::fuse {
namespace {

Result<uint64_t> read_write_flags(const CallerThread& thread, uint64_t offset) {
  ASSIGN_OR_RETURN(const SystemCall call, thread.get_system_call());
  if (call.number == SYS_pwritev2) return call.arguments[5];
  if (call.number != SYS_io_submit) return 0;
  ASSIGN_OR_RETURN(
      const auto addresses,
      thread.read_array<uintptr_t>(call.arguments[2], std::min<uint64_t>(call.arguments[1], IOV_MAX)));
  // A write that names `offset` is taken to be the current one. Otherwise the kernel chose the offset.
  uint64_t flags = 0;
  for (const uintptr_t address : addresses) {
    ASSIGN_OR_RETURN(const auto blocks, thread.read_array<iocb>(address, 1));
    const iocb& block = blocks[0];
    if (block.aio_lio_opcode != IOCB_CMD_PWRITE && block.aio_lio_opcode != IOCB_CMD_PWRITEV) continue;
    if (static_cast<uint64_t>(block.aio_offset) == offset) return block.aio_rw_flags;
    flags |= block.aio_rw_flags & RWF_APPEND;
  }
  return flags;
}

}  // namespace

Task<std::optional<SystemCall>> CallerInspector::get_system_call(uint32_t thread_id) {
  const Result<SystemCall> call =
      co_await inspect_caller({.pid = thread_id}, std::mem_fn(&CallerThread::get_system_call));
  co_return call.ok() ? std::optional(*call) : std::nullopt;
}

Task<uint64_t> CallerInspector::get_write_flags(uint32_t thread_id, uint64_t offset) {
  const Result<uint64_t> flags = co_await inspect_caller(
      {.pid = thread_id}, [offset](const CallerThread& thread) { return read_write_flags(thread, offset); });
  co_return flags.value_or(0);
}

}  // namespace gyrefs::fuse
