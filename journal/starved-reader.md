# A sequential reader beside random writers

**Problem.** Twelve processes on three nodes overwrote 4 KiB at random offsets of a file of 64 MiB, and a fourth node read it in calls of 32 KiB. That took 57.8 s, against 0.4 s if the writers used another file.

**Cause.** While a file has writers, read grants are exact. So each of the 2,048 reads made a token request, which waited for the flushes of the writers in its range: 28 ms on average.

All figures are from a machine with a load average of 75 to 130 on 32 cores, and vary by a factor of two between runs. None was repeated on an idle machine.

| Option | Seconds for 64 MiB |
|---|---|
| Exact tokens | 57.8 |
| A request covers up to 512 KiB | 9.0 |
| Up to 1 MiB | 7.0, 6.7 |
| **Up to 2 MiB** | 5.0, 7.4, 6.8, 5.1, 9.2, 10.2 |
| Up to 8 MiB | 6.0 |
| Up to 2 MiB, pinned for as long as the request has waited | 7.0, 4.3 |
| The same with 4 MiB | 5.6, 4.1 |

A larger window stops helping, because the writers take parts of it back before they are read, and each such hole costs another request. I expected the pin to remove the holes.
It gained no more than the noise, and it delays writers by up to 50 ms, so it was left out at first. With it, about 250 reads still took over 3 ms. I did not find out why.

The window is a quarter of the bytes read so far. A rank that reads its own region therefore revokes little of its neighbour's, and a reader that follows a log requests nothing beyond the known size.
Reads above 128 KiB keep exact tokens, because one request already serves many bytes. The writers' rate fell by a quarter to 40% while the reader ran.

At a load average of 300, the old build took 59 s and the new one 9 to 15 s. The best run took 2.5 s: it made 139 token requests, which waited 8.4 ms each.

The reader still takes 10 to 30 times as long as without a conflict. Left to try: request the next window in the background, so that its wait overlaps with the reading of this one.

A later run at a load average of 110 had 97 token requests, which took 3.4 s of the reader's 4.9 s in `read`. About 50 would cover the file without holes. The patch keeps its pin until a timer ends, even once the reader has left the window,
so the reader's next request may wait for a writer that waits for that pin. That would explain why it gained nothing.

## The pin, corrected

That version had a second defect. A fetch of mappings covers more than its gap only under a new pin, which a waiting revoke prevents. So each read in a pinned window fetched its own mappings.
The window's pin now covers the fetch, and ends when the reads leave the window, after twice the wait for its token, or after 50 ms. The two corrections were not measured apart.

| Three alternating runs at a load average of 75 | Seconds for 64 MiB | Times the run without a conflict |
|---|---|---|
| Without the pin | 9.3, 4.9, 5.5 | 22, 13, 12 |
| With it | 3.9, 2.7, 3.2 | 8.4, 7.4, 6.5 |

A writer in the window waits for up to 50 ms longer. The writers' rate was not measured again.
