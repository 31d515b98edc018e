# The forecast cycle on separate machines

Each question was written before its run. The machines are virtual, with two cores each, and their traffic passes through tunnels that use those cores.
Their processors differ by up to a factor of 2.

## 64 machines: what do the slow machines lack?

On 253 machines, the last 1% of the checkpoint took up to half of the time. One machine cannot show why: all its processes have the same processor, and a shaped link
is only a guess at the cause. The run records each rank's timeline and each daemon's waits, on 64 machines with 3 separate managers, which is the smallest size with many full stripes.

They lack processor time: their hypervisor takes 30 to 65% of it. [The slowest machines](slow-machines.md) has the figures. The run took 5 minutes.

## 253 machines: which waits grow with the size?

Do the one-round-trip append, the packet classes, the payloads stored ahead and the shorter size queries reach 0.8 of the probe? Relays, one metanode for 1,012 ranks, and the slowest of 253 machines
appear only at this size: on one machine, 253 mounts compete for 32 cores. The same run times `d6fd493`, and cuts power and links at the peak of the checkpoint.

No: [the checkpoint reaches 0.43 to 0.47](slow-machines.md#253-machines). The waits for sizes and appends grow with the size, and the choice of the metanode's machine decides a run.

One machine was cut off 14 s into a checkpoint with four ranks, and its processes were killed 3 s later. No call on another machine failed, the longest took 4.5 s, and every acknowledged
byte was verified afterwards. That was no power loss: the discarding of its unsynced writes did not finish, probably because the mount daemon leaves its cgroup. The build had no lapses yet.

The cluster lived for 20 minutes, of which its start took 3. Each case ran once, and the slowest machine changes within a minute, so ratios below about 1.3 prove nothing.

## 700 machines: where does the time of the whole job go?

This design has never run at the lab's size. Does the job of 3 TB and 200 GB complete, with every byte right, and at which share of the probe? Which of the metanodes, the leader,
the connections and the slowest machines sets the pace with 2,800 ranks? Do a lapse, an expulsion, and the deaths of the metanode and of the leader each cost only seconds at the peak?
The waits for sizes and appends grew from 64 to 253 machines, and first packets are delayed only above 256, so no smaller cluster answers this.

It completes at 24.9 GB/s, which is 0.39 of the probe. [Where the time goes](first-run-on-700-machines.md) has the table and the causes. The cluster lived for 18 minutes, of which its start took 7.

A rehearsal on 24 machines also explained the unfinished power loss. It first freezes the programs, and the kernel cannot freeze a thread that waits for a frozen FUSE daemon.

## 64 machines: do the changes after that run gain on real links?

The placement, the roles, the opens and the shared fetches of mappings were designed from the records of 700 machines, and tested only in models and on one machine, which has no stolen time.
Does each phase gain against `8ff06373`, in three alternating runs? Do event loops with a real-time priority, which now wait for a core a quarter of the time, shorten the step?

Only the checkpoint gains at this size. GB/s of three alternating runs with four ranks on each mount, in their order, with every byte verified. The probe wrote 8.3 and read 8.0.

| | `8ff06373` | `23d7628e` | The same under `chrt --reset-on-fork --rr 1` |
|---|---|---|---|
| Checkpoint | 4.47, 4.64, 3.99 | 5.04, 5.00, 4.53 | 5.13, 5.21, 4.12 |
| From 20% to 80% of it, MB/s for each machine | 76, 82, 69 | 86, 87, 84 | 88, 89, 88 |
| Append: p50, ms | 67, 80, 145 | 50, 54, 54 | 45, 49, 48 |
| CPU s/GB of the daemons | 5.9, 5.6, 5.7 | 5.7, 5.5, 5.9 | 6.3, 6.3, 6.7 |
| Cold terrain | 5.39, 6.16, 5.99 | 6.06, 5.89, 5.40 | 6.64, 6.40, 5.72 |
| Read-back | 7.74, 7.82, 7.68 | 8.05, 7.69, 6.77 | 8.41, 7.90, 7.45 |

The checkpoint gained 8 to 13% in each pair. The reads did not, and the last read-back lost 12%: 64 readers do not saturate a metanode, so this run neither confirms nor refutes the shared fetches.
The real-time priority gained 3 to 10% for reads and about 3% for the steady checkpoint, for an eighth more CPU time. That is too little for threads that could starve the ranks, so it is no setting.

The waits that 700 machines showed do not occur at this size, so their fixes remain unmeasured. The cluster lived for 7 minutes.

## 700 machines again: which wait is next?

The fixes for the first run of this size address waits that 64 machines do not have: the roles' way to a spare node, the leader's work for regions, the opens, and the metanode of the read-back.
Did they remove those waits, and what sets the pace now? Do the deaths of the metanode and of the leader now cost seconds? The answer decides the last speed work before the release, and only this size has it.

The read-back rose from 21.9 to 53.4 GB/s. The checkpoint did not gain: [its rate collapsed late](late-collapse.md). The cluster lived for 15 minutes.

## 253 machines: what does the release gain over `d6fd493`?

The two versions have met on separate machines only once, and the changes to weights, placement and reads after the last run apply only above 64 or 128 disks. What does each phase gain in alternating runs, and which share
of the probe does it reach? Does a real power loss of the metanode's machine and of a storage machine keep every acknowledged byte? That procedure has failed twice, and should not fail on 700 machines.

GB/s of `8b5287c0` and `d6fd493`, in their order, with four ranks on each mount. The probe wrote 23.5 and read 18.6.

| | New | Old | New | Old | New | Old |
|---|---|---|---|---|---|---|
| Checkpoint | 14.0 | 8.1 | 14.9 | 8.1 | 9.8 | 5.3 |
| Cold terrain | 18.4 | 12.0 | 20.0 | 15.6 | **10.2** | 11.8 |
| Read-back | 22.5 | 16.5 | 26.0 | 20.0 | 17.0 | 12.9 |
| CPU s/GB of the daemons in the checkpoint | 6.2 | 8.3 | 5.9 | 8.1 | 6.2 | 9.1 |

Both versions slowed in the last pair. The steady rate of the new reads did not, so that was their tail. In its checkpoint, the announcement to the monitor took 50 ms instead of 10 to 16.
The power losses [kept every byte](where-the-time-goes.md#faults). The cluster lived for 22 minutes, of which we wasted 6: a series that started right after another one joined the old one's rendezvous, and nobody looked at its log.

## 700 machines: the release

Does the checkpoint keep its rate to the end with the damped weights? Do a pause of 40 s and the power losses of the metanode and of a storage machine now cost seconds, with every byte verified?
What does the placement on nearby disks gain for the terrain, which is the case for its lower durability? Smaller clusters showed neither the late collapse nor the stall of 32 s.

[It does](where-the-time-goes.md), at 37.4 GB/s. The faults cost 5 to 12 s, but the rate did not return after them. The cluster lived for 18 minutes.
