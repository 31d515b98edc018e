# `sendfile` returned zeros after a `stat` had lowered the cached size

## Symptom

`test_concurrent_transitions_show_no_marker_and_no_stale_end` failed in two whole runs of the tests with Linux 7.3. A `sendfile` returned the right first byte, and then
exactly one record of zeros. The test alone passed 272 repetitions on three builds.

## Wrong guesses

| Guess | Why it was wrong |
|---|---|
| The lookup of an open file without a query (`e0c78bdf`), which was reverted for this | The test failed again without it. The revert cost the fix of the open storm, and proved nothing. |
| A change of the size marker, as the test's name suggests | No failing run had a marker at that time. |
| A thread that the splice barrier had missed | Most failing calls had returned the right bytes. |

## How it was found

1. The barrier searches every thread of the machine, so a repetition of the test made only 10 `sendfile` calls a second. In a PID namespace of its own, it made 110.
2. A C version duplicated the pipe with `tee`, read one copy at once, and the other up to 5 ms later. It failed in 5 of 12 runs of 45 s, each time **only in the later copy**.
   A pipe refers to the cached page, so the kernel had zeroed that page afterwards. Only a lowered size does that.
3. Without the thread that calls `stat`, 0 of 12 runs failed. With only that thread and the reader, 2 of 4 did.
4. A log of each reply showed `GETATTR reply 63000` while both bounds of the cached size were 64000.

## Cause

A write records its end in `CachedSize` once it is durable, and reports that to the metanode after it has invalidated the pages. In between, the LOOKUP of a `stat` raises the kernel's size to
that end. The GETATTR that follows gets the metanode's size, which is still the old one. That is a valid result, because the write has not returned.

But the kernel drops a reply only if its size has changed *during* the request. It applied this one, lowered its size, and zeroed the rest of the last page when the thread next ran.
By then the daemon had raised the size again, and a READ had filled the page.

`d6fd493` failed in 0 of 16 runs: each `stat` asked all writers, so it included the local write. `b98c3e32` removed that query, and with it an invariant that nobody had written down.

## Options

| Option | Verdict |
|---|---|
| Reply with the known size | `stat` would show a size that other kernels lack. Used only before Linux 5.10, which cannot drop a reply. |
| Publish the known size first, as `lseek` does | A further round trip, and a `stat` that depends on a stalled write |
| Make the kernel drop the reply, as for the marker | **Chosen.** It is local, and costs one notification in this race alone. |

A LOOKUP reply took its size from the lower bound, which a dropped reply can lower between the end of a raise and the reply. That followed from reading, and is closed too.

With the fix, 0 of 16 runs of the C program fail, and the cached size never falls. `test_stat_during_a_local_extension_does_not_lower_the_cached_size` with 300 writes failed in 4 of 12 runs before, and in 0 of 24 after.

## Lesson

A revert without a reproduction is a guess. Raising the rate of the suspect call, and asking *when* the bytes became wrong, took a few runs.
