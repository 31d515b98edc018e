#include <sys/syscall.h>

#include <algorithm>

#include "fuse/caller/caller_thread.h"

namespace gyrefs::fuse {

#ifdef __x86_64__
namespace {

// Is added to the number of a call that the daemon need not know, so that it equals no 64-bit number.
constexpr int64_t kOtherI386CallBase = int64_t{1} << 32;
// `int $0x80`. A call through the vDSO's sysenter or syscall instruction also returns behind one.
constexpr uint16_t kI386CallInstruction = 0x80cd;

struct I386Call {
  int64_t number = 0;
  int64_t native_number = 0;
  // The argument that has the low half of a 64-bit value, or 0. The next one has the high half.
  size_t split_index = 0;
};

constexpr std::array kI386Calls = std::to_array<I386Call>({
    {3, SYS_read},          {4, SYS_write},          {145, SYS_readv},
    {146, SYS_writev},      {180, SYS_pread64, 3},   {181, SYS_pwrite64, 3},
    {333, SYS_preadv, 3},   {334, SYS_pwritev, 3},   {378, SYS_preadv2, 3},
    {379, SYS_pwritev2, 3}, {248, SYS_io_submit},    {187, SYS_sendfile},
    {239, SYS_sendfile},    {313, SYS_splice},       {377, SYS_copy_file_range},
    {11, SYS_execve},       {358, SYS_execveat},     {350, SYS_finit_module},
    {93, SYS_ftruncate},    {194, SYS_ftruncate, 1}, {94, SYS_fchmod},
    {182, SYS_chown},       {212, SYS_chown},        {16, SYS_lchown},
    {198, SYS_lchown},      {95, SYS_fchown},        {207, SYS_fchown},
    {298, SYS_fchownat},    {39, SYS_mkdir},         {296, SYS_mkdirat},
    {14, SYS_mknod},        {297, SYS_mknodat},      {9, SYS_link},
    {303, SYS_linkat},      {83, SYS_symlink},       {304, SYS_symlinkat},
    {38, SYS_rename},       {302, SYS_renameat},     {353, SYS_renameat2},
    {55, SYS_fcntl},        {221, SYS_fcntl},        {229, SYS_getxattr},
    {230, SYS_lgetxattr},   {231, SYS_fgetxattr},
});

}  // namespace

// /proc does not show the interface. The instruction is read only if the stack has a 32-bit address.
SystemCall translate_i386_call(const CallerThread& thread, SystemCall call) {
  if (call.number < 0 || call.stack_pointer > UINT32_MAX) return call;
  const auto instruction = thread.read_array<uint16_t>(call.program_counter - sizeof(uint16_t), 1);
  if (!instruction.ok() || *instruction != std::vector{kI386CallInstruction}) return call;
  call.has_32_bit_pointers = true;
  for (uint64_t& argument : call.arguments) argument &= UINT32_MAX;
  const auto* const entry = std::ranges::find(kI386Calls, call.number, &I386Call::number);
  if (entry == kI386Calls.end()) {
    call.number += kOtherI386CallBase;
    return call;
  }
  call.number = entry->native_number;
  if (const size_t index = entry->split_index; index != 0)
    call.arguments[index] |= call.arguments[index + 1] << 32;
  return call;
}
#else
SystemCall translate_i386_call(const CallerThread& /*thread*/, SystemCall call) { return call; }
#endif

}  // namespace gyrefs::fuse
