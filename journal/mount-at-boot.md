# Mounting at boot

## Problem

The packaged units and the documented line `forecast /forecast gyrefs _netdev,nofail 0 0` had never run under systemd. The
deployment test called the helper with the arguments that we expected of mount(8), and passed.

| Fault | Cause |
|---|---|
| The line failed at every boot | systemd runs mount(8) in `/`. It replaces a source that exists as a relative path with the canonical path, so the helper got `/forecast`, and read it as a configuration file. |
| Late storage left the node unmounted | The helper gave up after 60 s, and systemd does not retry a mount unit. The service was restarted every 95 s. |
| Programs could write to the local directory | The daemon mounted only after it had joined. |
| `mount --all` failed on the mounted line | It looks for the source `/forecast` in the mount table, which has `forecast`. Only the first run under systemd showed this. |

## The source

A different line in the docs would leave existing installations broken. Accepting a source that equals the mount point would
miss `forecast /mnt/forecast` on a host that also has `/forecast`. So a directory, which cannot be a configuration file, stands
for the cluster's name if it has that name, or if the name resolves to it through a symbolic link. For such a source, the
helper succeeds if a live mount of the cluster is already there.

## Covering the directory

Only the last option was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| `chattr +i` on the directory | It outlasts the mount, and depends on the local file system. |
| `x-systemd.automount` | It changes the documented line, and needs autofs. |
| A placeholder mount that is later replaced | The directory is exposed between the two mounts. Mounting beneath needs Linux 6.5. |
| Mount at once, and answer INIT after the join | `ls -l /` and `df` hang without a limit. |
| Mount at once, answer INIT, and fail requests with EIO until the join | Chosen. One connection serves both phases, so there is no gap. |

A plain `gyrefs mount` still mounts after the join, because scripts take the appearance of the mount as readiness. The
service passes `--startup-timeout`, and the helper does so for `_netdev`. `nofail` cannot select it: systemd removes that option.

The daemon reports readiness after the timeout even without a cluster. `TimeoutStartSec=infinity` would instead hold back
`remote-fs.target`, and with it all logins.

## Under systemd 252

`scripts/check-systemd` boots a container for each test. Late storage is tested with 100 s, which exceeds both the helper's
timeout and systemd's. The supervisor and the agent needed no change to the units. All 17 tests pass, in 446 s on a busy machine.

- Two tests first failed by their own fault: `findmnt /forecast` also matches every mount with the source `forecast`. They now pass
  `--mountpoint`.
- The container needs `open_by_handle_at` added to the system call filter of `systemd-nspawn`, for the agent. It cannot load BPF
  programs, so the lock filter is not tested there.
- When all processes of a cluster stop at once, the managers outlive the block servers and take 5 s to stop, and the next boot
  takes up to 8 s to mount. Ordering the managers after the block servers would delay their start by a block server's, of up to
  5 minutes, so the units stay unordered.

## What stays exposed

The local directory is visible before the unit starts, after a stop or a refusal by the cluster, and between the two system
calls that replace a dead mount.

## Order, automounts and upgrades

`nofail` also removes `Before=remote-fs.target`, so a job could start before the mount and outlive it. The line now has only `_netdev`. A failed network mount does
not stop the boot, and the helper succeeds without storage, so `nofail` had no benefit. The helper cannot warn, since systemd does not pass the option on.

autofs blocks every process that resolves a pending mount point, except those of the automounter's process group. The daemon started in a new session, and
waited there for the helper that waited for it. Skipping `realpath` would not suffice, because libfuse resolves the path too. The daemon now
stays in the helper's group, and calls `setsid` just before it reports readiness.

Each agent was an execution of `/proc/self/exe`, which failed once an upgrade had removed one of the old libraries.

| Option | Verdict |
|---|---|
| Start all agents with the mount | A dozen processes, most of which are never used. |
| Fork the daemon | It has threads, and hundreds of MiB that would be copied on write. |
| Keep descriptors of the libraries, and preload them | Depends on how the loader matches sonames, and mixes old libraries with a new loader. |
| **One single-threaded launcher that forks the agents** | One more process for each mount. |

A launcher or supervisor that is killed after such an upgrade still cannot be started again.
