# A metanode reported itself, and was expelled without a fault

Found by the independent audit, model-labelled, with the seeds 9102 and 9301 of a development branch that shares this code.

A metanode that is also a watcher sends each announcement to itself. If its kernel took over 8 s for the size, `call_holder` reported it as stalled. The leader spares a node that waits for its kernel, but
not one that reports itself, since that is how a node without disks leaves. The expulsion failed the node's writable descriptors.

`call_holder` no longer reports its own node. That costs nothing: a wait for the local kernel is no reason for an expulsion on any node.

`KernelWaitTest.SizeAnnouncementToTheMetanodeItself` shows it.
