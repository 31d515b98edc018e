#include "fuse/caller/transfer_call.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/capability.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>
#include <thread>

namespace gyrefs::fuse {
namespace {

// Removes CAP_SYS_ADMIN from the calling thread, which can then read no kernel stack.
Result<TransferCall> inspect_without_kernel_stack(const CallerThread& thread, const Transfer& transfer) {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, 2> capabilities{};
  if (syscall(SYS_capget, &header, capabilities.data()) != 0) return make_error(errno);
  capabilities[0].effective &= ~(1U << CAP_SYS_ADMIN);
  if (syscall(SYS_capset, &header, capabilities.data()) != 0) return make_error(errno);
  return inspect_transfer(thread, transfer);
}

TEST(TransferCallTest, SpliceWithTheDataOfAnAppendEntryHasUnknownFlagsWithoutTheKernelStack) {
  io_uring_params parameters{};
  const int ring = static_cast<int>(syscall(SYS_io_uring_setup, 1, &parameters));
  if (ring < 0) GTEST_SKIP() << "io_uring is not available";
  void* const entries =
      mmap(nullptr, sizeof(io_uring_sqe), PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
  ASSERT_NE(entries, MAP_FAILED);
  const int file = memfd_create("file", MFD_CLOEXEC);
  const Buffer record = Buffer::copy_from(std::string_view("record"));
  io_uring_sqe& entry = *static_cast<io_uring_sqe*>(entries);
  entry.opcode = IORING_OP_WRITE;
  entry.fd = file;
  entry.addr = reinterpret_cast<uint64_t>(record.data());
  entry.len = record.size();
  entry.rw_flags = RWF_APPEND;

  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(pipe2(pipe_ends.data(), O_CLOEXEC), 0);
  std::promise<uint32_t> thread_id;
  std::thread splicer([&] {
    thread_id.set_value(gettid());
    splice(pipe_ends[0], nullptr, file, nullptr, 1, 0);
  });
  const absl::Cleanup release_resources = [&] {
    close(pipe_ends[1]);
    splicer.join();
    for (const int descriptor : {pipe_ends[0], file, ring}) close(descriptor);
    munmap(entries, sizeof(io_uring_sqe));
  };
  const std::atomic<bool> is_cancelled = false;
  const CallerThread thread(thread_id.get_future().get(), is_cancelled);
  while (thread.get_system_call().value_or(SystemCall{.number = SYS_splice}).number != SYS_splice)
    std::this_thread::sleep_for(1ms);

  const auto get_append_flag = [&](std::string_view data) {
    const Transfer transfer{.direction = Direction::kWrite,
                            .inode_number = thread.get_inode_number(file).value(),
                            .size = data.size(),
                            .limit = {.page_count = 32},
                            .data = Buffer::copy_from(data),
                            .may_be_append = true};
    return std::async(std::launch::async, inspect_without_kernel_stack, thread, transfer)
        .get()
        .value()
        .is_append;
  };
  EXPECT_EQ(get_append_flag("record"), std::nullopt);
  EXPECT_EQ(get_append_flag("splice"), false);
}

}  // namespace
}  // namespace gyrefs::fuse
