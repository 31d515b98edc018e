# What is sent to the metanode, and what moves the role

## Problem

The starting design makes a namespace operation the metanode of each inode that it changes. A handoff is a revoke, a
checkpoint, a log marker and a load: about six sequential round trips. Sixteen nodes that create files in one directory
would pay that for each file. The options were compared by counting round trips; only the chosen one was built.

## Choices

| Question | Options | Choice |
|---|---|---|
| Directory changes | Move the role; or send the request | Send it. The directory stores each sender's last sequence number and result. A failed *retry* is stored too, or the first attempt could still succeed afterwards. |
| A node alone in a directory that another created | Keep sending; or move | Move after 8 consecutive requests. Otherwise the root's metanode ends up with every inode of the cluster. |
| Lookups in a busy directory | Cache under a read token; or ask | Ask, and cache only after 200 ms without a change. With tokens, each create would revoke from every node. |
| The result of a size round | Keep it in memory; or commit it | Commit. A volatile modification time would go backwards at a handoff. |
| Small appends | An extent for each group commit; the metanode's own write log; or inline in the block map | Inline, with background compaction. An extent costs a 16 KiB row for a 100-byte record, and the write log cannot store the sender's sequence number atomically with the data. |
| `close` by a lone writer | Flush; or nothing | Nothing. Every `stat` asks the holder of the highest write token anyway. |

## Consequences

- A file's metanode is at first that of its directory, and not its first opener.
- Listing cookies were first always new. A loop that renamed what it listed then never ended, so a rename keeps its cookie.
- On 700 one-core machines, the metanode and the token server were the bottleneck when they shared a core with the data
  path: see `scale-out.md`.
