# A link that dropped only large packets blocked a file for good

**Found by** an independent history test, model-labelled. Packets above 1,500 bytes from a writer to the metanode were dropped, as after an MTU mismatch. Reads on a third node failed after 55 s, nobody was expelled, and `status` said `healthy`.

## Cause

Each failed flush made the writer suspect the link, and each probe, of a few bytes, cleared it.

## Fix

Probes and their replies have 16 KiB of padding, more than a jumbo frame. Reporting a peer whatever the probes say would not have helped, because the leader decides by the same probes. A probe is sent
only to a suspected peer, at most every 1.6 s, and to a joining node's earlier incarnation.

**Test:** `test_file_is_readable_although_its_writer_cannot_flush`.
