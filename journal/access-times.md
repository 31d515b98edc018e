# Access times

## Problem

Reads never set the access time, although the mount reported `relatime`. `find -atime +30` selected a terrain file that every forecast reads, so a purge by
age would delete it. 700 readers of one file must cause about one update, and no read may wait or fail for it.

## Options

These were compared by reading; only the last was built.

| Option | Verdict |
|---|---|
| Report `noatime` | Truthful, but the purge still deletes the file. |
| Full `relatime`: also update if the access time is not after the last change | An update must revoke the attribute token, or another node's `stat` keeps the old time. Each writer holds that token for the mode. A monitor that tails the log would thus revoke 700 tokens after each append, and the first read of each new file would cost a commit. |
| Update without the revoke | A purge on a node that has cached the attributes sees the old time. |
| Update in `open` | Makes the call wait, and misses a file that stays open for a month. |
| **Update in the background, if the time is a day old** | Chosen. A read costs a hash lookup and a comparison. Each reading node sends one request a day for a file, and the metanode commits once. |

## Traps

- `tar --atime-preserve` reads and then restores the same old time. A background update that arrives after that would undo it, and comparing the times cannot detect
  that. So `utimes` increments `access_time_version`, and the request names the version that the reader knew.
- Each `open` drops the cached pages, so a mapping or an `exec` sends a READ, and needs no hook of its own.
- A node that holds a file open does not see another node's `utimes` until its next `stat`. It then updates the time at most a day late.
- As on Linux, an access time in the future stays.
