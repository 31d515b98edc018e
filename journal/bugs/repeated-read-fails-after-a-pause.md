# sendfile gave EIO after a pause of its daemon

Found by an independent client test, model-labelled.

## Symptom

A `sendfile` of uncached pages started while its mount daemon was paused for 5.5 s, with default settings. It returned EIO when the daemon continued, although the node resumed.
`io_error_count` stayed 0. In each of 3 runs, 1 to 3 of 32 readers on 8 mounts failed in the first pause. None failed in 8 pauses of 2 s, and no page fault got SIGBUS in 8 pauses of 5.5 s.

## Cause

This follows from the code. The time of the error and the missing count agree with it.

The supervisor moves a read-ahead to the backlog, and [fails it](read-ahead-blocks-lease-end-invalidation.md). The kernel repeats it as a READ of one page, which can stay in the queue of the device.
The daemon then reads the device before the backlog. `PageCacheTracker::read_pages` takes the READ that arrives later for the repetition, so the failed READ ends the one whose caller waits.

## Fix

The kernel numbers its requests in ascending order, so the READ with the lower `unique` id now ends, whichever arrives first. That costs nothing.

## Left

By reading: the failed READ can arrive after its repetition has been answered. While it is pending, an invalidation omits its pages, although they are valid. That needs the backlog to stay unread until after the renewal of the lease.

## Test

`PageCacheTrackerTest.FailedReadFromTheBacklogDoesNotCancelItsRepetition` fails without the comparison.
