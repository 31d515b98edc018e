# A failed write changed the modification time later

Simulator seed 17078 with `--delays --timeouts` found it on `1ba2886`. Two `stat` calls after a write's timeout, with no change in progress, returned different times.

A writer whose clock is behind the file's change time sends a second report, which commits a later time. That report had no request lease, so the metanode applied it after the call had failed.
It now names its call, and the metanode has that confirmed under the inode's lock, as for an append (I14).

The cost is one more round trip for such a write. If the write fails between its two reports, its bytes can be stored while the times stay those of the faster clock, as after its node's death.
To raise the time in that case too, each query would have to ask the writers for unfinished reports. That was not tried.

Test: `LateEffectTest.WriteFromASlowerClockChangesNoTimeAfterItsTimeout`.
