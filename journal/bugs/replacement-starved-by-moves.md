# Moves of metadata starved the replacement of a disk

Found by the simulator: seed 12400293 with `--fill-metadata`, on 14db508. An address change had not finished 60 s after the last fault. Meanwhile its disk had no address.

The leader planned the new disk table, waited about 4 s for the old server's leases, and then committed the plan only if the table was unchanged. In this seed
a move to a full disk was started and cancelled five times a second, so each plan was obsolete. A long series of ordinary moves has the same effect.
The first guess, a regression of that day's changes to the catch-up of full disks, was wrong: this code is older.

The leader now plans again after the wait. The wait starts again only if the disk got an address meanwhile, since that server could hold a new lease.
There is no cost. The repeated moves to a full disk remain. They ended in this seed when the disk had space.

Test: `PlacementGroupTest.AddressChangesWhileTheDiskTableKeepsChanging`.
