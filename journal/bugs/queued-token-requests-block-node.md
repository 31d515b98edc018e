# Thousands of queued token requests make their node lapse repeatedly

Found by an independent core test, model-labelled, on release 0.5.0 with default settings.

4,096 threads of one mount read disjoint ranges of a file whose writer, on another node, was paused for 2 s. The reading node, which had no fault, then lapsed three and four times in two runs, and all reads failed.
The same threads on 32 files finished in 4 s. With 2,048 threads nothing failed, but reads and writes each took the daemon about 3 s of processor time.

## Cause

`perf` showed 93% of the daemon's time in `CachedToken::cancel_abandoned_requests`. It searches all waiters for each request to the server, and `update` calls it after each grant and each end of a pin.
So W queued requests cost about W^3 steps, and a batch of grants is handled without a suspension. The lease ends meanwhile, and the resumption repeats all calls at once, which rebuilds the queue.

## Fix

Only the end of a waiter can abandon a request, so that is now the only place that looks, and only for that waiter's request. `has_local_conflict`, `send_request` and `handle_answer` still scan the waiters.
That leaves W^2 simple steps, about 2 s in all for 8,000 requests in the simulator on a busy machine. An index by range would end that too, but costs every pin on the main job's path. The fix has no cost.

Test: `ThousandsOfRequestsOfOneNodeWaitForDisjointRanges`, which had not ended after 40 s without the fix. It asserts no bound, so only a timeout would show a regression. The finder's script passed once.
