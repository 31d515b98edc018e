// A preloaded library that shows a daemon the interfaces of Linux 4.18: FUSE protocol 7.27, and ENOSYS for every
// later system call, which includes io_uring. The real kernel then uses the defaults of the flags that are missing.

#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/fuse.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#define FUSE_DEVICE_NUMBER makedev(10, 229)

__attribute__((constructor)) static void disable_new_system_calls(void) {
  struct sock_filter filter[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
                                 BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, SYS_rseq, 0, 1),
                                 BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
                                 BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const struct sock_fprog program = {sizeof filter / sizeof filter[0], filter};
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0) abort();
}

// The daemon reads the headers of each request into its first buffer.
ssize_t readv(int descriptor, const struct iovec* buffers, int buffer_count) {
  const ssize_t size = syscall(SYS_readv, descriptor, buffers, buffer_count);
  struct stat status;
  if (size <= 0 || syscall(SYS_fstat, descriptor, &status) != 0 || status.st_rdev != FUSE_DEVICE_NUMBER) return size;
  struct fuse_in_header* const header = buffers[0].iov_base;
  if (header->opcode == FUSE_INIT) {
    struct fuse_init_in* const input = (struct fuse_init_in*)(header + 1);
    input->minor = 27;
    input->flags &= FUSE_MAX_PAGES - 1;
    input->flags2 = 0;
  } else if (header->opcode == FUSE_WRITE) {
    ((struct fuse_write_in*)(header + 1))->write_flags &= ~FUSE_WRITE_KILL_SUIDGID;
  }
  return size;
}
