# `ftruncate` by every rank of a large job failed with EIO

Found in release 0.5.0 by an independent test of scale, model-labelled.

Four ranks on each of 500 nodes truncated one file to the same size, and wrote their regions. 759 calls of the 2,000 ranks failed with EIO, and the longest took 81 s. With one truncating rank, it took 0.9 s. All daemons shared 10 cores.

## Cause

`AttributeEditor::commit_attributes` took the metanode role and started a new generation, even if the size was unchanged. The new metanode rebuilds the size from all nodes that have the file open. So the calls were serial, and cost ranks times nodes in messages. `open(O_TRUNC)` and `futimens` did the same.

## Fix

A truncation to the current size changes only times. It now goes to the metanode's `TimeUpdater`, like `utimes` with the current time. A batch of such calls shares one query and one commit.

| Option | Verdict |
|---|---|
| A size report with a time, also for an extension | Wrong. An append that crosses the new size meanwhile could neither precede nor follow the truncation. A report also leaves the attributes that other nodes have cached. |
| All truncations at the metanode | Not built. A repeated request must not shorten the file twice, so it would need stored results, as appends have. |
| Only a request for an unchanged size | The first rank of each node would still find the old size, and take the role. |
| **That, and a comparison of the size under the data token** | Chosen. The nodes pass that token on in turn, at a few messages each, and only the first changes the size. |

The first version used the request only if the node had cached the file's type. No node has that after a lapse, so the test across an outage took 1,241 frames for each call, and failed.

The same job now has no error on 8 cores of a busy machine. Its longest call took 5.9 s, and the daemons had 22,705 descriptors instead of 424,175 (one run).

A truncation to a new size costs one more round trip to the metanode.

## What remains

- These calls still move the role, at a message to each node that has the file open: `chmod`, `chown`, an explicit time, and each truncation that changes the size, as `O_TRUNC` does once another rank has written. A `chown` also notifies those nodes. `ChangesOfTheOwnerCostLinearMessages` is an expected failure.
- If the reply to the request is lost, the call runs again. It can then fail although it has advanced the times, if another node has removed the file or the permission meanwhile.

## Tests

`CollectiveCallTest` counts the frames for each call of two ranks on each of 200 simulated nodes:

| | With the guard `time_update` disabled | With the fix |
|---|---|---|
| Truncations to one size | 651 to 745 | At most 50; 5 for an unchanged size |
| `utimes` with the current time | 1,137 | 14 |

`TimeUpdateTest` checks the results. `test_truncation_to_the_current_size_by_every_node_keeps_the_metanode` was an expected failure.
