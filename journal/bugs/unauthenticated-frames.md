# A changed frame with a valid checksum was accepted

Found by an independent review of the documents, model-labelled. [The first design](../authentication.md) left it to IPsec, for its cost.

## Symptom

A CRC is linear, so a proxy needs no knowledge of the framing: it adds the generator polynomial to ten bytes. `getxattr` and `read` then returned the changed bytes.
A changed shard was stored with a valid sector checksum, and only `fsck` saw that its parity differed.

## Cause

Only the handshake depended on the cluster key.

## Fix

Every frame after the handshake ends with a Poly1305 code, under a key of its connection and direction.

| Option | Verdict |
|---|---|
| A code over the existing checksums | Nearly free, and useless: the change above keeps every checksum. |
| A code in place of the descriptor's CRC-64 | An earlier release could no longer read the refusal that names the protocol version. |
| Keyed BLAKE2b, AES-GMAC | Not measured. The first is known to be slower than Poly1305, and libsodium has the second only on some processors. |
| Switch the keys on after the handshake | A worker decodes frames ahead of the event loop, so the first request could be decoded without a key. |
| Install the keys before the proofs, valid from the third frame (chosen) | A valid proof cannot exist before its receiver has the keys, and every request is behind a proof. |

A reply to a read had no frame checksum, because its reader verifies the sectors. The code must cover it, so a flipped bit there now closes the connection.
`test_corrupt_read_reply_is_not_disk_damage` asserted that the reader's counter rises. It now asserts that of the connection, with the same workload and results.

Every byte is read once more by its sender and its receiver. An independent test, model-labelled, measured 30 to 60% more processor time for each GiB on a busy machine.
It also found that a very bad link now costs more: with 1 flipped bit in each MiB from all servers, a read of 32 MiB took 11 to 13 s in place of 1.5 s, and with 2 it could time out.
This is an open regression: `test_read_succeeds_with_one_corrupt_sector_in_each_reply` passes on `caab361`, and gets EIO now. A code for each sector could fix it, and was not built.
One such server does no harm. About 900 changed, repeated, dropped and reordered frames gave no error or wrong result.

Tests: `tests/system/test_frame_authentication.py`, whose three tests fail without the fix, and `FrameChecksumTest`.
