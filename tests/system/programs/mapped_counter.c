// Usage: mapped_counter FILE OFFSET COUNT [TURN TURN_COUNT]
//
// Increments the 64-bit counter at OFFSET of a shared mapping of FILE COUNT times, and calls msync. With
// TURN, it increments only the values that equal TURN modulo TURN_COUNT, so each one must come from another
// process.

#include <fcntl.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  const size_t offset = strtoul(arguments[2], NULL, 10);
  const size_t size = offset + sizeof(uint64_t);
  char* const mapping = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[1], O_RDWR), 0);
  if (mapping == MAP_FAILED) return perror("mmap"), 1;
  _Atomic uint64_t* const counter = (_Atomic uint64_t*)(mapping + offset);
  const uint64_t turn = argument_count > 5 ? strtoul(arguments[4], NULL, 10) : 0;
  const uint64_t turn_count = argument_count > 5 ? strtoul(arguments[5], NULL, 10) : 1;
  for (long count = atol(arguments[3]); count > 0; usleep(50)) {
    if (*counter % turn_count != turn) continue;
    ++*counter;
    --count;
  }
  if (msync(mapping, size, MS_SYNC) != 0) return perror("msync"), 1;
  return 0;
}
