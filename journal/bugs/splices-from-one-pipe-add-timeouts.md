# `splice` calls from one pipe to different files added their timeouts

**Found by** an independent test of the fixes, model-labelled. It is a regression of c275a8f.

**Cause:** `splice` holds the pipe's mutex during its WRITE. [Writes of different files](timeouts-of-queued-calls.md#writes) no longer inherit each other's start time,
on the wrong assumption that they share no kernel lock. In an outage, the nth waiting thread therefore fails after n timeouts.

**Fix:** a stalled WRITE of `splice` records the inode number of its pipe. For 1 s after such a stall, each WRITE is inspected before it gets its deadline, and inherits the start time if it has the same pipe.
With a timeout of 12 s, three threads failed after 12, 24 and 36 s, and now fail after 12, 14 and 16 s.

Letting every write inherit from a `splice`, or from an untraceable caller, was rejected: it brings back EIO for ordinary writes under short stalls. So the timeouts of untraceable threads still add up.

**Cost:** one more inspection for a stalled WRITE, and for those that follow a stalled `splice`.

**Test:** `test_splices_from_one_pipe_share_a_timeout`.
