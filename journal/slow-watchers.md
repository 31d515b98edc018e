# One flapping or slow link among the ranks

## Problem

With `O_RDWR`, every rank watches the checkpoint's size, so each outage of one node stalls all extensions until it answers or lapses. The target is 0.8 of the rate for the other ranks.
The [marker](size-marker.md) covered a stalled event loop, and a slow link only with `use_size_marker`. Nothing covered a link that is down for seconds at a time.

## Options

| Option | Verdict |
|---|---|
| A longer delay before the node may rejoin | It does not help if no lease ends, and from 30 s on it ends the node's job. |
| The node counts its late renewals | A slow leader would put all nodes under the marker, and an outage without an announcement harms nobody. |
| **The metanode adds up the stalls that each watcher causes** | Chosen. It counts the harm itself, and sees whether the other watchers stall too. |

The stalls belong to the session, so a node that has lapsed is named in the first notice after its resumption. The first 2 s, or one lease, remain: nobody can know of an outage before it happens.

A few calls are inexact under the marker. By default the verdict therefore applies only from 8 watchers on, where one node's exactness would cost seven others their rate.

## Results

The rate of the other ranks during the fault, as a share of that before it. `SlowWatcherTest` has 12 nodes in simulated time, with 50 ms between the steps, and one seed.

| Fault | Before | After |
|---|---|---|
| The link is down and up for 1 s in turn, for 20 s | 0.51 | 0.87 |
| For 5 s in turn, for 30 s | 0.59 | 0.87 |
| The node receives 4 kB/s, for 20 s | 0.49 | 0.91 |

[The fault targets](fault-targets.md) has the runs with real mounts.

## Limits

- The suspension ends after a minute, and the node's next stalls cost another 2 s.
- A `stat` still waits for the node if it holds a delegation, and so does an announcement of a time.
- A node keeps watching if it has the file open with `O_APPEND`, or under a `RLIMIT_FSIZE`.
