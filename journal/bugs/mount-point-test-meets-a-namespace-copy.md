# The test of `rmdir` after `umount` failed beside other tests

It failed once in our run of all system tests with 16 workers, with EPERM. The daemon keeps the immutable flag while its connection outlasts the mount, as it does if another mount namespace has a copy.
Concurrent tests create such namespaces, and the mount existed for 0.5 s. We have no record of the namespaces at that moment, so this is the probable cause. It is a known issue of the product, with its own expected failure.

The test now mounts in a namespace of its own, which no other test can copy. Its steps and its assertion are the same, and it also checks that the flag was set.
