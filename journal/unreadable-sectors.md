# Unreadable sectors and corrupt log batches

## Problem

A FUSE file that fails reads of chosen sectors showed four faults. No test had them, because the simulator injected only corruption, and only
on `f` disks.

- One unreadable sector of file data failed the whole request of up to 4 MiB. Readers reconstructed around the shard and reported nothing, and the
  scrub counted the region as incomplete and exited with 0. The redundancy of those rows stayed reduced for good.
- One in the spare superblock, or in the part of the log that recovery reads ahead, prevented the start.
- 20 ms of read errors on all replicas destroyed intact metadata. The server tried four times without a delay, took the error for a corrupt value,
  dropped the value from its index, and marked the replica as damaged. A set with only damaged replicas never serves again.
- One flipped bit in an obsolete batch of each replica did the same at the next start. The scrub had passed, because it read only live values.

The last two have one cause: "damaged" meant "may have lost anything", and every doubt led there.

## Read errors

| Option | Result |
|---|---|
| Return the list of failed sectors to each caller | Not built. Six callers and the wire protocol would each need a second kind of invalid sector. |
| Return zeros for a failed sector | Chosen. Every structure already has a checksum that rejects zeros, and a path that repairs it. The data service did not change. |
| Overwrite the sector with zeros at once | Rejected. A wrong verdict would destroy data, and the write races with the clients'. Only unused log space is cleared so. |

Zeros are a verdict, so they must not follow from a fault of the whole device. A longer retry only moves the limit: 1 s of retries loses the metadata
in a path failover of 2 s. The server instead reads a reference sector after each failure. If that fails too, the read waits and the disk counts as hung.

With independent failures of probability `p`, a round "sector fails, reference succeeds" has the probability `p (1 - p)`, at most 1/4. Eight in a row
have 1.5e-5, and a metadata value needs three such verdicts. A drive that retries internally takes 7 s for each failure, so eight rounds would keep it hung
for a minute, on each read. Two slow failures therefore suffice, and the sector is then skipped until it is written.

## A corrupt batch at the start

Recovery cannot know what an invalid batch held. The options were:

| Option | Result |
|---|---|
| Serve once all replicas are merged, even if all are damaged | Rejected. It returns older values silently when the batch was live everywhere. That stays a decision of the administrator. |
| Repeat each batch's keys in the next batch | Not built. It names the lost records exactly, but takes 46 more bytes for each, which doubles a tombstone, and the cleaner could then need more space than it frees. |
| Correct single bits with the CRC | Rejected. Drives lose sectors, and random garbage in a 4 MiB batch would be "corrected" with a probability of 0.8%. |
| Store a digest of the live records in each batch and anchor | Chosen. 42 bytes for each batch, and one addition for each change of the index. |

The digest is a sum over the positions of the live records, so it also shows a deleted value that a lost tombstone has uncovered. `IndexDigestTest`
destroys each sector of a log in turn, and checks that a loss is reported exactly if the index differs.

A wrong guess: that the digest would settle the reported case. Its bits were in the padding of early batches, and nothing shows that those hold no live
record; the promise of the cluster record can stay live for a long time. So a batch also counts as valid if its checksum fits with the padding taken as zeros.

The scrub now verifies whole batches too, and has the log rewritten from memory, so that such damage no longer waits on all disks for one restart.

## Values that are lost while the server runs

Another member of the same kind: `gyrefs scrub` runs on all servers at once, so one bad value on each replica, all different, could make all of them damaged.

| Option | Result |
|---|---|
| Keep a placeholder with the key and version, and replicate it | Rejected on paper. If the lost version was never acknowledged, its placeholder would replace the peers' valid older value. |
| List the lost keys in the replica's state, and end the damage once they are back | Chosen. It reuses the catch-up, whose boot numbers already cover writes in flight. |

A replica that becomes complete in this way must take a new boot number. Otherwise a peer that is still catching up keeps its old report, and waits for a
complete replica for ever. The list has at most 32 entries, because the state is stored without a reservation of space.

## Limits

- A live batch that is invalid at the start damages all replicas of that disk, although the digest could be kept for each set.
- A batch whose tombstone was purged later is not obsolete while the deleted value is still in the log.
- An invalid last batch that no anchor covers still looks like a torn write.
