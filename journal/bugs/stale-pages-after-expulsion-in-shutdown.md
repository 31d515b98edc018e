# A node that was expelled during its shutdown kept its pages

**Found by** an independent history test, model-labelled. After SIGTERM and `gyrefs node expel`, a private mapping showed old bytes for 0.9 s after another node's write had returned.

## Cause

The shutdown removed the lease listener first, so that no renewal would extend the lease of the kernel's caches. But that listener also empties the caches before the node confirms an expulsion.

## Fix

The supervisor stays the listener until the caches are empty, and ignores only renewals. Emptying the caches at once, before the wait for the requests, would have failed page reads that finish today.

**Test:** `test_node_that_is_expelled_during_its_shutdown_drops_its_pages_first`.
