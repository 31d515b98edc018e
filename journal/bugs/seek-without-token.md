# `SEEK_HOLE` and `SEEK_DATA` combined two states of a file

Found by an independent test of the protocols, model-labelled.

While another node repeated `ftruncate(0)` and a write, 2,197 of 6,059 calls of `SEEK_HOLE` reported a hole at offset 0, which the file never had. By reading, `SEEK_DATA` could also give ENXIO
for a file that always had data, if one node wrote after the writers had been listed and another punched the old data. That order was not reproduced.

`FileReader::seek` took no token, so that it would disturb no writer. It fetched the size, asked the writers to flush, and then read the block map, and the file could change between any two of these.

Comparing the generations of the replies would catch only truncations. The seek now pins a read token from the block of its offset to infinity, and takes the size from the same replies as the mappings.

The writers beyond the offset, which had to flush before too, now also need their tokens again, and wait while the seek reads the block map.

`test_seek_finds_no_hole_in_a_file_that_is_rewritten` fails without the fix. `test_seek_finds_data_that_moves_between_two_blocks` races for the second order, but passed on `caab361` too.
