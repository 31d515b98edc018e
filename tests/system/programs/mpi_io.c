// Usage: mpi_io independent|collective|atomic [HINT VALUE]
// Writes ./output through strided file views.

#include <string.h>

#include "array.h"

// Several calls for each rank make the read-modify-write cycles of data sieving overlap.
enum { kCallCount = 20, kValuesPerCall = kValueCount / kCallCount };

static MPI_File open_part(struct Job job, int rank, int access_mode, MPI_Info hints) {
  MPI_Datatype type;
  MPI_Type_create_subarray(2, (int[]){kRowCount, kPartLength * job.rank_count},
                           (int[]){kRowCount, kPartLength}, (int[]){0, kPartLength * rank}, MPI_ORDER_C,
                           MPI_INT, &type);
  MPI_Type_commit(&type);
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, "output", access_mode, hints, &file);
  MPI_File_set_view(file, 0, MPI_INT, type, "native", hints);
  return file;
}

int main(int argc, char** argv) {
  const struct Job job = start_job();
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  REQUIRE(argc == 2 || argc == 4);
  const int is_collective = strcmp(argv[1], "collective") == 0;
  MPI_Info hints = MPI_INFO_NULL;
  if (argc == 4) {
    MPI_Info_create(&hints);
    MPI_Info_set(hints, argv[2], argv[3]);
  }

  static int values[kValueCount];
  fill_part(values, job.rank);
  MPI_File file = open_part(job, job.rank, MPI_MODE_CREATE | MPI_MODE_RDWR, hints);
  if (strcmp(argv[1], "atomic") == 0) MPI_File_set_atomicity(file, 1);
  for (int index = 0; index < kValueCount; index += kValuesPerCall) {
    (is_collective ? MPI_File_write_at_all : MPI_File_write_at)(file, index, values + index, kValuesPerCall,
                                                                MPI_INT, MPI_STATUS_IGNORE);
  }
  MPI_File_close(&file);
  MPI_Barrier(MPI_COMM_WORLD);

  file = open_part(job, job.next_rank, MPI_MODE_RDONLY, hints);
  (is_collective ? MPI_File_read_all : MPI_File_read)(file, values, kValueCount, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  verify_part(values, job.next_rank);
  return MPI_Finalize();
}
