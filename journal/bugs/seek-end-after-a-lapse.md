# lseek(SEEK_END) returned the size marker after a lapse

Found by independent tests of the core, the clients and large clusters, model-labelled. A call that was in progress during a pause of 6 s returned
9222246136947945529 for a file of 1,000 bytes, if the resumption took over 0.5 s: 20 times in 455 resumptions.

The GETATTR had passed `FileReopener` before the lapse. `Node` repeated only its inner operation, which ended before the file was reopened, so the marker
stayed. The kernel dropped the reply, because the marker had been written during the request, and returned its cached size.

A query is now [repeated after any change of the incarnation](../refresh-after-a-lapse.md), even if it has succeeded. It costs one more query for each such call.

Test: the ranks `seek_to_end` and `open_file` of `test_every_operation_outlasts_two_lapses`.
