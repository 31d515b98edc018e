# After a long outage, every writer calls every other node (open)

Found in release 0.5.0 by an independent test of scale, model-labelled.

500 nodes wrote to one file, and were cut off for 45 s. 364 writes failed with EIO, the longest took 87 s, and the daemons' descriptors rose from 32,004 to 334,289. With an `operation_timeout` of 120 s, all writes succeeded. All daemons shared 10 cores.

## Cause

This is from reading the code. After half of its timeout, each stalled extension runs `SizeNotifier::report_stalled_change`, which calls all nodes that have the file open. All senders choose the same relays. Those time out, and the senders then connect to every node. The writes of one node now share a report, but the nodes do not. The run on 500 nodes was not repeated since.

## Suggested fix

No fix was tried. Send the report to the metanode, which combines those of all writers. While it is unreachable, choose the relays at random.

## Test

`test_stall_of_all_writers_causes_a_linear_number_of_size_notices` is an expected failure. Its 12 nodes send 193 notices, against 24 for a stall that is too short for a report.
