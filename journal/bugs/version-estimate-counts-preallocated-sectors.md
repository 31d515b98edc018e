# The estimate of versions counted preallocated sectors as free

Found by an independent operator test, model-labelled. `fallocate` had taken all free space, and the disk logs were just below their nearly full level.

A hole punch of 900,000 extents under a snapshot was admitted, and gave EIO after 55 s. Its versions took over 1 MB of the space above that level. `rm` and `snapshot delete` still worked.
With written data in place of the preallocation, the call gave ENOSPC after 3 s. With free space, it took 5 s.

## Cause

`free_page_bytes` counts the sectors that are free on the disk. Preallocations are only in the leader's ledger, which then grants no page quota.
So `reserve_for_versions` reserves nothing, without the race of the [earlier entry](block-map-versions-fill-metadata.md#sectors-that-are-not-reserved).

## Fix

A large punch or truncation [limits the free sectors by `df`](idle-node-admits-large-truncation.md#fix). That entry also has the test.
