// Mounts a FUSE file over a disk file, and passes its I/O through with the faults in a shared control file.
// Usage: faulty_disk DISK_PATH CONTROL_PATH
#define FUSE_USE_VERSION 35
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { kSectorSize = 4096, kMaxUnreadableSectorCount = 64, kPollIntervalMs = 10 };
// The unit that a power loss does not tear, and the time in which a write or a sync becomes durable.
enum { kAtomicSize = 512, kFlushDurationUs = 700 };

// faulty_disk.py declares the same structure.
static struct Faults {
  // A reduction also ends the waits that are in progress.
  _Atomic int64_t latency_ms;
  _Atomic int64_t fails_all_reads;
  _Atomic int64_t failed_read_count;
  // Only a sync makes a write durable, or O_DSYNC, which covers only its own bytes.
  _Atomic int64_t has_volatile_cache;
  // All I/O fails. At the exit, each unit of kAtomicSize gets a random version since its last durable one.
  _Atomic int64_t has_lost_power;
  _Atomic int64_t reverted_unit_count;
  // Reads of these sectors fail until they are written. An unused element is negative.
  _Atomic int64_t unreadable_sectors[kMaxUnreadableSectorCount];
}* faults;

static int disk_file;

// The writes to a volatile cache, the latest first.
static struct Write {
  struct Write* previous;
  off_t offset;
  size_t size;
  // The bytes that it has replaced, or NULL once it is durable.
  char* old_data;
}* last_write;
static pthread_mutex_t cache_mutex = PTHREAD_MUTEX_INITIALIZER;

static int64_t get_time_ms(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

static void wait_for_latency(void) {
  const int64_t start_time_ms = get_time_ms();
  while (get_time_ms() - start_time_ms < faults->latency_ms) usleep(kPollIntervalMs * 1000);
}

static bool contains_sector(off_t offset, size_t size, int64_t sector) {
  return sector * kSectorSize >= offset && sector * kSectorSize < offset + (off_t)size;
}

static int convert_result(ssize_t result) { return result < 0 ? -errno : (int)result; }

static int get_attributes(const char* path, struct stat* attributes, struct fuse_file_info* file) {
  return convert_result(fstat(disk_file, attributes));
}

static int open_disk(const char* path, struct fuse_file_info* file) {
  file->direct_io = 1;
  return 0;
}

static int read_disk(const char* path, char* data, size_t size, off_t offset, struct fuse_file_info* file) {
  wait_for_latency();
  bool has_failed = faults->fails_all_reads || faults->has_lost_power;
  for (int index = 0; index < kMaxUnreadableSectorCount; ++index)
    has_failed |= contains_sector(offset, size, faults->unreadable_sectors[index]);
  if (!has_failed) return convert_result(pread(disk_file, data, size, offset));
  ++faults->failed_read_count;
  return -EIO;
}

// Makes `first` durable, and the writes before it down to `end`.
static int flush_writes(struct Write* first, const struct Write* end) {
  usleep(kFlushDurationUs);
  pthread_mutex_lock(&cache_mutex);
  const bool has_power = !faults->has_lost_power;
  for (struct Write* write = first; has_power && write != end; write = write->previous) {
    free(write->old_data);
    write->old_data = NULL;
  }
  pthread_mutex_unlock(&cache_mutex);
  return has_power ? 0 : -EIO;
}

static int write_to_cache(const char* data, size_t size, off_t offset, bool is_synchronous) {
  if (faults->has_lost_power) return -EIO;
  struct Write* write = malloc(sizeof *write);
  pthread_mutex_lock(&cache_mutex);
  *write = (struct Write){last_write, offset, size, malloc(size)};
  last_write = write;
  int result = convert_result(pread(disk_file, write->old_data, size, offset));
  if (result >= 0) result = convert_result(pwrite(disk_file, data, size, offset));
  pthread_mutex_unlock(&cache_mutex);
  return is_synchronous && flush_writes(write, write->previous) != 0 ? -EIO : result;
}

static void revert_unsynced_writes(void) {
  bool* is_final = calloc(lseek(disk_file, 0, SEEK_END) / kAtomicSize + 1, sizeof *is_final);
  for (const struct Write* write = last_write; write != NULL; write = write->previous) {
    for (size_t start = 0; start < write->size; start += kAtomicSize) {
      bool* is_unit_final = &is_final[(write->offset + start) / kAtomicSize];
      *is_unit_final |= write->old_data == NULL || random() % 2 == 0;
      if (*is_unit_final) continue;
      if (pwrite(disk_file, write->old_data + start, kAtomicSize, write->offset + start) != kAtomicSize) abort();
      ++faults->reverted_unit_count;
    }
  }
}

static int write_disk(const char* path, const char* data, size_t size, off_t offset,
                      struct fuse_file_info* file) {
  wait_for_latency();
  const int result = faults->has_volatile_cache ? write_to_cache(data, size, offset, file->flags & O_DSYNC)
                                                : convert_result(pwrite(disk_file, data, size, offset));
  for (int index = 0; index < kMaxUnreadableSectorCount; ++index) {
    if (contains_sector(offset, size, faults->unreadable_sectors[index])) faults->unreadable_sectors[index] = -1;
  }
  return result;
}

static int sync_disk(const char* path, int is_data_only, struct fuse_file_info* file) {
  wait_for_latency();
  if (!faults->has_volatile_cache) return 0;
  pthread_mutex_lock(&cache_mutex);
  struct Write* const write = last_write;
  pthread_mutex_unlock(&cache_mutex);
  return flush_writes(write, NULL);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    fputs("Usage: faulty_disk DISK_PATH CONTROL_PATH\n", stderr);
    return 2;
  }
  disk_file = open(arguments[1], O_RDWR);
  faults = mmap(NULL, sizeof *faults, PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[2], O_RDWR), 0);
  if (disk_file < 0 || faults == MAP_FAILED) {
    perror("cannot open DISK_PATH or CONTROL_PATH");
    return 1;
  }
  const struct fuse_operations operations = {
      .getattr = get_attributes, .open = open_disk, .read = read_disk, .write = write_disk, .fsync = sync_disk};
  char* fuse_arguments[] = {arguments[0], "-f", "-omax_threads=256", arguments[1]};
  const int exit_code = fuse_main(4, fuse_arguments, &operations, NULL);
  if (faults->has_lost_power) revert_unsynced_writes();
  return exit_code;
}
