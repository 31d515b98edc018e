# Versioned blocks: a circular log on each block server

## Problem

Recovery logs, inodes and B+tree pages are replicated registers of any size up to 1 MiB. A write to one is on the
path of every application write, a torn write must not damage the previous value, and corruption must not make a
replica answer with an older value.

## Options

Only the last one was built, so the others were rejected by reasoning, without measurements.

- **Two fixed slots for each block.** No cleaner, but it needs an allocator and fixed sizes, and a group commit
  is one random write for each block.
- **Segments with greedy cleaning.** It has the lowest write amplification for cold pages. But a deletion has to
  stay on disk while any older segment holds the value, and a missing segment looks like a free one.
- **One circular log.** The tail passes a value before it passes its deletion, and the batches between tail and
  head are contiguous, so any gap proves corruption. The price is that cold records are copied once in each lap.

## Measured cost

In the simulator, with a 32 MiB log, cold values of 16 KiB, and 20,000 overwrites of 8 hot keys:

| Live data | Bytes relocated for each byte written |
|---|---|
| 1 MiB | 0.09 |
| 6 MiB | 0.81 |
| 12 MiB | 2.44 |
| 16 MiB (nearly full) | 4.91 |
| 19 MiB | 9.31 |

This log is small, and the space for two batches takes a quarter of it. On a large disk the cleaner aims at a
log of four times the live bytes, which by calculation relocates a third of a byte for each byte written. If
metadata areas run more than half full in practice, a second log for cold records is the next step.

## Details that mattered

- **One batch in flight.** With two, a torn first batch and an intact second one are indistinguishable from
  corruption, and a power loss of all servers would mark all replicas as damaged.
- **The index changes when a record is queued, not when it is durable.** Otherwise a value that the cleaner
  relocates can be logged behind the tombstone that deletes it, and come back once the tail has passed the
  tombstone. It also makes the Paxos checks atomic without a lock. Replies wait for durability.
- **The cleaner passes damage at once.** Otherwise each later start finds the same corrupt batch, and a disk that
  was repaired long ago counts as failed again.
- **A wrong first version of the catch-up timeout.** It ended catch-up after 3 s with any majority of non-empty
  disks, even while a transfer from the remaining peer was running. One rolled-back disk and a slow transfer
  could then lose a write. Review found it, not the random simulation. A peer now counts as absent only after a
  call to it has failed (`CatchUpDoesNotTimeOutDuringASlowTransfer`).
