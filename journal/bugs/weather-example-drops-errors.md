# The weather example lost its checkpoint, or continued from a wrong one

**Found by** an independent application test, model-labelled. On a full file system the example renamed a partial file over its last checkpoint. After a read
that timed out, it computed a wrong forecast. Both runs exited with 0.

## Cause

The file system returned ENOSPC and EIO. OMPIO 4.1.4, which `mpirun` uses by default, returns `MPI_SUCCESS` from `MPI_File_write_all` and `MPI_File_read_all` anyway. The example trusted
`MPI_ERRORS_ARE_FATAL`, and the documents recommended OMPIO without a warning.

## Fix

The header has a checksum of the grid. A restart verifies it, and a new checkpoint is read back before the rename. The buffer is zeroed first, because it would otherwise hold the right
values after a failed read.

A size check would miss the hole of a failed rank below a successful one. Letting `fsync` repeat the error of an earlier write would cover only writes, and no local disk does that.

Each checkpoint is now read once more. Checkpoints of the earlier example have a shorter header, and are refused with a message.

**Tests:** `test_weather_example_keeps_its_checkpoint_on_a_full_file_system` and `test_weather_example_refuses_cells_that_a_read_has_missed`.
