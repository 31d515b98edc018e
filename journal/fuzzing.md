# Fuzzing the decoders

## Problem

Frames and stored structures must give an error when malformed, never a crash or a wrong result. The stored ones are
nested Protocol Buffers behind checksums, which raw mutations rarely get through.

## Choice

Each target builds nearly valid structures from its input, with numbers that are small or near 2^63 and 2^64, damages some
of them, and runs the real consumer in the simulator. This needs no seed corpus and no mutator library. The targets check
properties, because none of the findings below was a memory error.

| Target | Finding | Fix |
|---|---|---|
| Frame | Protocol Buffers logs every string that is not UTF-8, so an unauthenticated peer could bypass the log's rate limit. | The handshake's text fields are `bytes`. |
| Inode | The block map reader trusted that an entry ends at its key, and returned mappings out of order or outside the range. | It shares fsck's validation. |
| Metadata log | Recovery accepted an anchor with a valid checksum and impossible positions. | Such an anchor counts as lost. |
| B+tree page | A page with keys outside its parent's range made a scan return keys out of order. | Each descent compares the page's first and last key with the range. |

## Wrong guesses

- The first B+tree generator chose keys at random, so nearly every page failed the order check. About 250,000 runs found
  nothing. With sorted keys it found the misplaced page within 30 s.
- "A key is absent after its erasure" does not hold in a damaged tree: the erasure can remove an empty leaf, whose range
  then belongs to a misplaced neighbour that no read has visited. Detecting that would cost a read of the neighbour
  on each erasure. It is left to fsck, and the target checks map semantics only for a tree that scans completely.
- A crash in `RecoveryLog::trim` was an object file compiled while a header changed, and vanished with a rebuild.
