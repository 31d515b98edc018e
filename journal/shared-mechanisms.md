# One mechanism for each job

A model-labelled review of `d6dd66b` found eight retry schedules, five batchers, two range caches, twelve libraries in one
namespace, and errors that were errno values stored as strings. Sharded space and wide stripes would each have added another copy.

## Errors

ESTALE meant a deleted inode, a freed extent, a superseded boot number, reservation attempt or epoch, and "kernel, repeat the
lookup". EAGAIN meant "not the leader", "no lease", "catching up", "repeat the attempt" and a busy lock. Nothing kept one layer's
meaning from reaching a caller that tested for another, and the simulator told two kinds of EIO apart by their text.

| Option | Assessment |
|---|---|
| `std::error_code` with a category | Has no message, and `Status` is in every signature. |
| A `Status` class of our own | 100 lines that Abseil has already. |
| An enumeration for every error, POSIX ones too | Each call of the C library would need a conversion. |
| An `ErrorCode` that is an errno value or a `ClusterError`, as the raw code of `absl::Status` | Chosen. It needs no payload, so making an error allocates once instead of three times, and reading it parses nothing. |

`get_error_number` turns each `ClusterError` into EIO, so none can reach an application as a plausible errno value.

A wrong guess: the EAGAIN of a dead kernel agent looked like "unreachable". Its caller's retry loop relied on its being the same code
as a conflict, and `test_killed_agent_is_replaced` failed. It is a `kConflict`: nothing has changed, and a repetition succeeds.

## Namespaces

Each library has one. `base` and `runtime` are inline, because `Task`, `Result` and `Buffer` are in nearly every line; their symbols
are still distinct for the linker. Adding the prefixes showed six names that two libraries both used for different things (`Tree`,
`Shard`, `Region`, `Node`, `Candidate`, `OpenFile`), one of each pair as a nested or private type.

## Homonyms

| Word | Keeps its meaning for | Renamed |
|---|---|---|
| Metadata log | A member's log of transactions | A block server's *disk log* |
| Cleaner | The metanode's | A block server's *log compactor* |
| Generation | Truncations of an inode | A replica's *purge round*, and the sector log's *buffer* |
| Page cache | The kernel's | The B+tree's *tree cache* |
| Pin | Tokens and tree pages, where it means the same | The region table's *hold* on space |

The configuration keys `page_cache_size` and `address_generation`, and the metric `gyrefs_metadata_log_bytes`, keep their names, because
users have them in files.

## Backoff

No schedule had jitter, so 700 nodes that lost the same server retried in step. There are now three schedules, and one that scales
with the lease for finding the leader. A delay is random in the upper half of its bound. Full jitter was not taken: a delay near zero
repeats a request before anything can have changed, and the confirmation of a data loss needs its attempts to be apart.

Polls for a state that only a timer changes, such as a lease renewal, are not retries, and keep their fixed intervals.

## Batcher

Inode requests, layout lookups, data area syncs and space reclamation all had "a request joins the next batch that has not started".
They differed in a size limit, and in what happens when the caller is cancelled. The layout lookups dropped such requests, so that they
did not accumulate without a leader. The shared class does that for all: the callers own a batch until it starts.

The log writers and the leader's commits keep their own loops. They decide what fits a block, keep several blocks in flight or are
also driven by timers, and none of them has a caller for each request.

## Range cache

The block server counted an entry from the start of its load, and the node from its end. The shared cache does the latter, since an
entry that is being loaded cannot be freed anyway. The block server gained the node's rule that a failed load fails only the callers who
asked for all of its bytes, which matters once a single sector is unreadable.

## Timeouts

There were 120 duration constants. Moving all of them into one file would have separated most from the only code that explains them, so
`base/timeouts.h` has those on which a stall depends. Their sum with the default lease:

| Step | Seconds |
|---|---|
| Election | 3.5 |
| Report of a member that answers only its keepalives | 20 |
| Its expulsion | 10.6 |
| Fence with a dead block server | 5.3 |
| Failover of a request to another replica | 8 |
| Sum, against an `operation_timeout` of 55 | 47.5 |

The sum is an upper bound from reading the code. The longest measured stall, with the leader and the metanode lost together, is 14.6 s.
