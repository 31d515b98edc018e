# The documented fstab line unmounted after the network had stopped

**Found by** the systemd tests of [work that was not merged](../not-merged/additions-to-other-entries.md), model-labelled.

Once the mount appears, systemd 252 derives its default order from the mount table, where `fuse.gyrefs` is no network type. With only `_netdev`, the unit had
`Before=local-fs.target` and no `After=network-online.target`. Each shutdown stopped the network first, and late storage delayed `sysinit.target` by 60 s.

The [earlier decision](../mount-at-boot.md) to remove `nofail` had been checked with `systemd --test`, which mounts nothing and so cannot show this. The line now has `nofail`,
which removes the wrong order, and states the right one with `x-systemd.after` and `x-systemd.before`.

**Test:** `tests/systemd/test_units.py` checks the order of the running units. It needs `scripts/check-systemd`, which passed with this line on that work, and was not run again after the port.
