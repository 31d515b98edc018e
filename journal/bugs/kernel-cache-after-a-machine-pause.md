# `use_kernel_cache` gave outdated attributes after each pause of the machine

A known issue, from a model-labelled reading of the code. The kernel counts the timeouts of attributes and names in ticks, which stop while a virtual machine is paused or a machine is suspended.
After the pause, programs run together with the supervisor, and can use the rest of a timeout.

## Fix

`MetadataCache` asks the runtime for the detected pauses before each grant. Once their sum exceeds `cache_margin`, it revokes all attributes, logs a warning, and grants nothing until the next mount.
A machine that has been paused once will probably be paused again, so the grants do not resume after a time.

## Cost

A forward step of the wall clock looks like a pause. The mount then has the speed of the default setting.

## Left

The first pause still has the window. `fuse_update_get_attr` and `fuse_dentry_revalidate` (`fs/fuse/dir.c`) compare a stored time with `get_jiffies_64` and send no request, and a hypervisor gives no notice before it pauses a guest.
The setting therefore stays off by default.

## Test

`MetadataCacheTest.KernelCachesNothingAfterAPauseOfTheMachine` fails without `end_grants_after_pause`.
