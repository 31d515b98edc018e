# `format --force` overwrote another file than the configured one

Found by an independent operator test, model-labelled. The configuration was reached through a symbolic link to its directory, and had `disk = "../disks/s0.img"`.

The reader removed `..` lexically, so the path started at the link's parent, and not at the directory's. It now drops only `.`, and leaves `..` to the kernel, for `key_file` too.
Resolving the links instead would replace the stable name of a device, and cannot work for the disks of other hosts. `format` finds two spellings of one file by itself, on that file's host.

**Cost:** a configuration that relied on the lexical meaning names another file now, which the changelog says.

Test: `test_parent_component_follows_the_symbolic_link_to_the_configuration`.
