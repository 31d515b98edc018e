// Usage: parallel_hdf5 independent|collective
// Writes a contiguous and a chunked dataset to ./output.

#include <hdf5.h>
#include <string.h>

#include "array.h"

enum { kDatasetCount = 2 };
static const char* const kDatasetNames[kDatasetCount] = {"contiguous", "chunked"};
static const hsize_t kPartSize[2] = {kRowCount, kPartLength};

static void select_part(hid_t space, int rank) {
  const hsize_t start[2] = {0, (hsize_t)kPartLength * rank};
  REQUIRE(H5Sselect_hyperslab(space, H5S_SELECT_SET, start, NULL, kPartSize, NULL) >= 0);
}

int main(int argc, char** argv) {
  const struct Job job = start_job();
  REQUIRE(argc == 2);
  const hid_t access = H5Pcreate(H5P_FILE_ACCESS);
  REQUIRE(H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL) >= 0);
  const hid_t transfer = H5Pcreate(H5P_DATASET_XFER);
  if (strcmp(argv[1], "collective") == 0) REQUIRE(H5Pset_dxpl_mpio(transfer, H5FD_MPIO_COLLECTIVE) >= 0);
  const hid_t memory_space = H5Screate_simple(2, kPartSize, NULL);
  const hid_t file_space = H5Screate_simple(2, (hsize_t[]){kRowCount, kPartLength * job.rank_count}, NULL);

  static int values[kValueCount];
  fill_part(values, job.rank);
  select_part(file_space, job.rank);
  hid_t file = H5Fcreate("output", H5F_ACC_TRUNC, H5P_DEFAULT, access);
  for (int index = 0; index < kDatasetCount; ++index) {
    const hid_t creation = H5Pcreate(H5P_DATASET_CREATE);
    // Without times, two runs produce identical files.
    REQUIRE(H5Pset_obj_track_times(creation, 0) >= 0);
    if (index == 1) REQUIRE(H5Pset_chunk(creation, 2, (hsize_t[]){100, 300}) >= 0);
    const hid_t dataset = H5Dcreate2(file, kDatasetNames[index], H5T_NATIVE_INT, file_space, H5P_DEFAULT,
                                     creation, H5P_DEFAULT);
    REQUIRE(H5Dwrite(dataset, H5T_NATIVE_INT, memory_space, file_space, transfer, values) >= 0);
    REQUIRE(H5Dclose(dataset) >= 0);
  }
  REQUIRE(H5Fclose(file) >= 0);

  select_part(file_space, job.next_rank);
  file = H5Fopen("output", H5F_ACC_RDONLY, access);
  for (int index = 0; index < kDatasetCount; ++index) {
    memset(values, 0, sizeof(values));
    const hid_t dataset = H5Dopen2(file, kDatasetNames[index], H5P_DEFAULT);
    REQUIRE(H5Dread(dataset, H5T_NATIVE_INT, memory_space, file_space, transfer, values) >= 0);
    REQUIRE(H5Dclose(dataset) >= 0);
    verify_part(values, job.next_rank);
  }
  REQUIRE(H5Fclose(file) >= 0);
  REQUIRE(H5Pclose(access) >= 0);
  return MPI_Finalize();
}
