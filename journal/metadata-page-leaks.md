# Leak-free checkpoints without a reservation write

## Problem

A checkpoint writes new pages and then the root block that refers to them. A crash between the two leaves pages that
nothing refers to, and possibly a root write in doubt that does. A directory may change owner at every create, so each
sequential round trip in `close` is paid per operation.

## Options

| Option | Round trips in `close` of a multi-page object | Verdict |
|---|---|---|
| Reserve the id range as garbage in the root, write pages, write the root, log the marker | 4 | Not built. The extra write protects against an event that replay already knows about. |
| Put the epoch in the upper bits of a page id | 3 | Not built. 64 bits have to be divided between two counters, and each gets a limit that a long-lived cluster could reach. |
| Replay skips a window of 2^32 ids and lists it as garbage | 3 | Chosen. A range deletion costs the same at any width, and an object survives 2^31 replays. |

The counts of the chosen option are asserted by `HandoffTakesFewRoundTrips`; the others are by inspection.

The choice depends on one rule: a block of an object is written only while the ring holds a durable, untrimmed change of
it. That rule also excludes a root write whose only purpose is to clear the garbage list. So the list stays until the
next checkpoint, and every `open` repeats its deletion in the background, at the cost of one request.

Replay must write the root under its own epoch before it deletes anything. The root in doubt refers to pages in the
window, and could otherwise surface after they are gone.

## Details that the first sketch missed

- The garbage list has no natural bound: one transaction can empty any number of scattered pages, and a root block is
  limited to 1 MiB. Long lists go to overflow pages, which are deleted after the pages that they list.
- Writing a seal once is not enough. Attempts 1 and 2 can each leave a different seal in doubt. Attempt 3 may find and
  use the first, and attempt 4 the second. So every attempt rewrites the seal that it finds. The Spin model showed no
  counterexample without this guard at three attempts (18.4 million states), and shows one at four.
- A removed object needs no durable close marker, because replaying a removal is harmless. Without any marker, replay
  would send one deletion for every file removed since the last trim. The marker therefore goes with the next record.

## Checking the test

Five temporary mutations each made `ObjectCrashTest.MatchesTheModelAndLeaksNoBlock` fail within its 150 seeds: not listing
the window as garbage, not writing the root before the deletion, replaying under the old epoch, checkpointing before the
records are durable, and not rewriting a seal. The unchanged code passed 1,650 seeds.
