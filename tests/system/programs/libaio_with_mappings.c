// Usage: libaio_with_mappings INPUT OUTPUT WRITE_COUNT
// One thread makes WRITE_COUNT libaio writes to OUTPUT, while two others map INPUT privately and read it.
// mmap holds the process's mmap_lock while it waits for the other thread's page READ.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kBlockSize = 4096 };

static void* read_mappings(void* path) {
  const int descriptor = open(path, O_RDONLY);
  const off_t size = lseek(descriptor, 0, SEEK_END);
  for (;;) {
    volatile char* mapping = mmap(NULL, size, PROT_READ, MAP_PRIVATE, descriptor, 0);
    assert(mapping != MAP_FAILED);
    for (off_t offset = 0; offset < size; offset += kBlockSize) (void)mapping[offset];
    munmap((void*)mapping, size);
  }
}

int main(int argument_count, char** arguments) {
  assert(argument_count == 4);
  pthread_t thread;
  for (int index = 0; index < 2; ++index) pthread_create(&thread, NULL, read_mappings, arguments[1]);

  static char data[kBlockSize];
  struct iocb block = {.aio_lio_opcode = IOCB_CMD_PWRITE,
                       .aio_fildes = open(arguments[2], O_WRONLY | O_CREAT, 0644),
                       .aio_buf = (unsigned long)data,
                       .aio_nbytes = kBlockSize};
  struct iocb* blocks[] = {&block};
  aio_context_t context = 0;
  assert(syscall(SYS_io_setup, 1, &context) == 0);
  for (int count = atoi(arguments[3]); count > 0; --count, block.aio_offset += kBlockSize) {
    struct io_event event;
    assert(syscall(SYS_io_submit, context, 1, blocks) == 1);
    assert(syscall(SYS_io_getevents, context, 1, 1, &event, NULL) == 1 && event.res == kBlockSize);
  }
  return 0;
}
