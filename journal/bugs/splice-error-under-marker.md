# `splice` failed with EIO on a healthy node

The audit, model-labelled, saw it once with `use_size_marker` (seed 8222). No change of the file overlapped the call. [The size marker](../not-merged/additions-to-other-entries.md#eio-from-splice-on-a-healthy-node)
has the reproduction, which gave 2 errors in about 3,500 calls.

A READ fails if a thread that has lowered the kernel's size is blocked, because that thread would zero a part of the page. The removal of a marker is such a lowering by the agent.

| Cause | Fix |
|---|---|
| The agent had begun its next request during the inspection, and its sleep was taken for a wait in the previous one. | The READ checks afterwards that the record of the previous reply still exists. |
| The agent was blocked, and the daemon had not yet seen that the size was lowered. | The READ is repeated after 1 ms, and then ends at the new size. |

That millisecond is the only cost. The tests are `ReadsPageOfEarlierTruncationWhileItsThreadSleepsInNextRequest` and `RepeatsPageReadThatOverlapsRemovalOfMarker` of `KernelCacheTest`.
