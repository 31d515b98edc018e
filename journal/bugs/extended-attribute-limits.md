# Wrong limits and flags of extended attributes

Found by independent tests of permissions, of the protocols and under stress, all model-labelled.

| Symptom | Cause | Fix |
|---|---|---|
| `listxattr` gave E2BIG for 4,097 short names | A limit on the count | The limit is the count whose shortest names exceed the kernel's 64 KiB. |
| A listing held all values in memory, up to 256 MiB | The metanode dropped them after one scan | It scans 64 entries at a time. The values share their pages with the names, so they are still read. |
| `setxattr` accepted the name `user.` | Only the prefix was checked | EINVAL. An attribute of that name can still be read and removed. |
| `XATTR_CREATE` with `XATTR_REPLACE` created the attribute | The first flag hid the second | EEXIST or ENODATA, as on a local disk |

EEXIST and ENODATA were also returned before the state that caused them was durable. They now wait for it, like the other refusals.

`test_list_of_extended_attributes_is_limited_only_by_its_size` and `test_invalid_arguments_of_setxattr_are_refused` show all but the memory.
