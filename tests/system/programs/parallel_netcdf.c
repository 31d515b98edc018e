// Usage: parallel_netcdf independent|collective
// Writes several records of one variable to ./output with PnetCDF.

#include <pnetcdf.h>
#include <string.h>

#include "array.h"

enum { kRecordCount = 3 };
static const MPI_Offset kPartSize[3] = {1, kRowCount, kPartLength};

int main(int argc, char** argv) {
  const struct Job job = start_job();
  REQUIRE(argc == 2);
  const int is_collective = strcmp(argv[1], "collective") == 0;
  int file = 0;
  int variable = 0;
  int dimensions[3];
  REQUIRE(ncmpi_create(MPI_COMM_WORLD, "output", NC_CLOBBER | NC_64BIT_DATA, MPI_INFO_NULL, &file) ==
          NC_NOERR);
  REQUIRE(ncmpi_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]) == NC_NOERR);
  REQUIRE(ncmpi_def_dim(file, "latitude", kRowCount, &dimensions[1]) == NC_NOERR);
  REQUIRE(ncmpi_def_dim(file, "longitude", kPartLength * job.rank_count, &dimensions[2]) == NC_NOERR);
  REQUIRE(ncmpi_def_var(file, "temperature", NC_INT, 3, dimensions, &variable) == NC_NOERR);
  REQUIRE(ncmpi_enddef(file) == NC_NOERR);

  static int values[kValueCount];
  fill_part(values, job.rank);
  if (!is_collective) REQUIRE(ncmpi_begin_indep_data(file) == NC_NOERR);
  for (int record = 0; record < kRecordCount; ++record) {
    const MPI_Offset start[3] = {record, 0, kPartLength * job.rank};
    REQUIRE((is_collective ? ncmpi_put_vara_int_all : ncmpi_put_vara_int)(file, variable, start, kPartSize,
                                                                          values) == NC_NOERR);
  }
  REQUIRE(ncmpi_close(file) == NC_NOERR);
  MPI_Barrier(MPI_COMM_WORLD);

  REQUIRE(ncmpi_open(MPI_COMM_WORLD, "output", NC_NOWRITE, MPI_INFO_NULL, &file) == NC_NOERR);
  for (int record = 0; record < kRecordCount; ++record) {
    memset(values, 0, sizeof(values));
    const MPI_Offset start[3] = {record, 0, kPartLength * job.next_rank};
    REQUIRE(ncmpi_get_vara_int_all(file, variable, start, kPartSize, values) == NC_NOERR);
    verify_part(values, job.next_rank);
  }
  REQUIRE(ncmpi_close(file) == NC_NOERR);
  return MPI_Finalize();
}
