# `sendfile` returned zeros during changes of the size marker (open)

`test_concurrent_transitions_show_no_marker_and_no_stale_end` failed once, in a whole run of the tests on `7ce3447d` with Linux 7.3. A `sendfile` from offset 153,999 returned
the right first byte, and then zeros in place of the following record. No log showed an expulsion or an error. The same product code had passed the previous whole run.

Repetitions with 60 clusters at a time did not reproduce it: 0 of 87 on `7ce3447d`, 0 of 89 on `f1bde7b2`, and 0 of 96 on `d6fd493`. So it is unknown whether the release has it.

The result is that of a cached last page whose size has risen without the splice barrier, or beside a marker. The test calls `stat` by path in a loop, on a file that its node has open.
`e0c78bdf` had made exactly those lookups return without a size query, and a LOOKUP reply can carry the marker. That commit is reverted as the nearest suspect, without a proof.
The other changes near that path are `b98c3e32`, after which `stat` no longer asks every writer, and `4d48be62`.

Next: repeat the test thousands of times with and without the patch, beside a load, and log each marker transition and each reply's size.
