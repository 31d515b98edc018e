# Leases in a paused machine

## Problem

Leases used `CLOCK_BOOTTIME` alone. If a hypervisor pauses a machine and that clock with it, the holder resumes with the rest of its
lease, although the cluster has moved on. In the simulator, a node then returned old data, a deposed leader's member had a lease, and a block
server that had missed a fence accepted a fenced node's write. The last breaks P4, so this was not only a matter of cached reads.

## What the clocks do

QEMU 7.2 with software emulation ran Debian's Linux 6.1 and a program that printed its clocks. The table has the seconds that each
clock counted for the event, in one run of each.

| Event | `MONOTONIC` | `BOOTTIME`, `REALTIME` | Cycle counter | Real-time clock | `PauseDetector` |
|---|---|---|---|---|---|
| Monitor `stop` and `cont`, 15 s | 0 | 0 | 0 | 16 | 16.5 |
| The same with `-rtc clock=vm` | 0 | 0 | 0 | 0 | 0 |
| SIGSTOP of QEMU, 5 s | 5.0 | 5.0 | 5.0 | 5 | 0 |
| Suspend to memory, 10 s; two runs | 0 | 10.0, 9.2 | 10.1, 10.0 | 10, 10 | 0, 0.8 |

Two first guesses were wrong.

- **The wall clock was expected to show a pause.** The kernel derives it from the same clock source, so it shows nothing until a guest
  agent or NTP steps it. The real-time clock was the only one that showed `stop`.
- **`BOOTTIME` was expected to be exact across a suspend.** `timekeeping_resume` takes the duration from a clock with whole seconds unless a
  clock source keeps running, and one run lost 0.8 s. That exceeds the margins of a block server and of the leader, so each suspend now costs a lease another 2 s. The table predates that.

KVM was not run. By QEMU's source, `cont` sets kvmclock back to its value at `stop` (`hw/i386/kvm/clock.c`), but the cycle counter is written only on
a reset or a migration (`kvm_put_msrs`). So a guest with the clock source `tsc` counts such a pause, and one with `kvm-clock` sees it in `rdtsc`.
The flag `PVCLOCK_GUEST_STOPPED` is of no use to a process: the guest's kernel clears it at its next clock reading (`arch/x86/kernel/pvclock.c`).

## Options

| Option | Verdict |
|---|---|
| Add the gaps to `Runtime::get_time` | Unsafe. A forward step of a grantor's wall clock would end its wait for a lease that is still valid, and fire every timeout. |
| Store each clock's reading with the lease | A backward step hides a later pause of the same length, and each call site needs all clocks. |
| Void the lease at any gap | A step of 100 ms would stall the node for a renewal. |
| Subtract the gaps found since the request, on the holder only | Chosen |
| Read the real-time clock at every check | 84 and 157 us under emulation, against about 23 us for a whole cached read. It is read for at most 0.5% of the time instead, which leaves a window of 200 readings' duration after a pause that only it shows. |
| `ptp_kvm` | Exact and cheaper, but it needs a module that the machine may not load, and could not be tested. It would be one more `ReferenceClock`. A later check found no `/dev/ptp*` in the test guest either. It would add a clock that shows more pauses, and so does not affect a pause that no clock shows. |

The cycle counter and the real-time clock are used only in a guest. On hardware, the counters of two CPUs can differ, and each migration of the thread would
look like a pause.

## If no clock shows it

The paused machine is then in the same state as one that never stopped, so no local test can tell them apart.

| Option | Verdict |
|---|---|
| Confirm each cached answer with the leader | Exact for requests. It abolishes the lease: each cached `read` and `stat` of 700 nodes becomes a call to one process, and a failover stalls them all. It does nothing for mapped pages. Not built. |
| Never expel a silent node | Exact, but one paused machine blocks its files for ever, against P5. |
| Let the leader tell the node | Already so: the answer to the pending renewal ends the lease as soon as it arrives. The window is long only if the node is also cut off. |

For mapped pages no remedy exists even with a clock: a load from a present page runs no kernel code, and `thaw_processes` wakes programs and the
supervisor together. This stays a limit, and `PausedMachineTest` demonstrates it.
