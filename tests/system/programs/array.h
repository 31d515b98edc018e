// The array that each MPI test program writes, and reads back with another assignment of ranks.
#pragma once

#include <mpi.h>
#include <stdio.h>

// A rank's part of a row is 1,004 bytes, so no part is aligned to a sector or a page.
enum { kRowCount = 300, kPartLength = 251, kValueCount = kRowCount * kPartLength };

#define REQUIRE(condition)                                                     \
  do {                                                                         \
    if (!(condition)) {                                                        \
      fprintf(stderr, "%s:%d: %s is false\n", __FILE__, __LINE__, #condition); \
      MPI_Abort(MPI_COMM_WORLD, 1);                                            \
    }                                                                          \
  } while (0)

struct Job {
  int rank;
  int rank_count;
  // The rank whose part this one verifies.
  int next_rank;
};

static inline struct Job start_job(void) {
  struct Job job;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &job.rank);
  MPI_Comm_size(MPI_COMM_WORLD, &job.rank_count);
  job.next_rank = (job.rank + 1) % job.rank_count;
  return job;
}

static inline int get_expected_value(int rank, int index) { return 1 + rank * kValueCount + index; }

static inline void fill_part(int* values, int rank) {
  for (int index = 0; index < kValueCount; ++index) values[index] = get_expected_value(rank, index);
}

static inline void verify_part(const int* values, int rank) {
  for (int index = 0; index < kValueCount; ++index) REQUIRE(values[index] == get_expected_value(rank, index));
}
