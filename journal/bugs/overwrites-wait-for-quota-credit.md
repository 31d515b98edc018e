# Overwrites time out if the remaining quota fits only a few writes

An independent operator test, model-labelled, found it.

## How it showed

1,024 ranks on 16 mounts overwrite their own 32 KiB regions of one file every 2 s. The project's hard limit is 1.5 writes above its usage. There is no fault.

| Limit | Writes started in 60 s | Median | Longest |
|---|---|---|---|
| The usage | 30,720 | 0.01 s | 0.4 s |
| 48 KiB more | 4,212 | 13 s | EIO after 55 s, for 24 writes |

With 512 ranks the longest write took 38 s. The machine was busy in all runs.

## Cause, from reading

`QuotaClient::reserve_for_write` asks for credit of the write's full length, and counts the holes only after EDQUOT. `QuotaLedger::grant_credit` gives EDQUOT only if the length exceeds
the remainder of the limit. A smaller request that does not fit beside the outstanding credit gets `kConflict`, and the node repeats it after a backoff.
Overwrites do not raise the usage, so that state lasts: each poll admits as many writes as fit the remainder, in no fair order.

## Fix

The request for a write's full length is marked as an upper bound, and the leader refuses it after one poll instead of letting it wait. The node then asks only for the holes, as at the limit itself.
Writes that do need the last bytes of a limit still compete in no fair order, but each of them raises the usage, so that state ends.

Test: `QuotaTest.OverwritesDoNotTakeTurnsIfTheRemainderFitsOneWrite`
