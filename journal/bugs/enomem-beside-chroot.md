# A `chroot` in another file system caused ENOMEM

Found by an independent test of the client, model-labelled. It is a regression of `d12574d`. A process in its own mount namespace and a `chroot` had a tmpfs at `/tmp`. A `stat` of `job/tmp` on GyreFS gave ENOMEM 6 times in 100 renames.

The mount table of such a process omits the mount that contains its root directory, so the search through `/proc` matched its paths by name, for any device.

The search now reads the device of `/proc/PID/root`, which costs one `statx` for each distinct table. `test_lookup_during_a_rename_ignores_a_chroot_in_another_file_system` fails without the fix, and the script of the find passes.
`test_mount_in_a_chroot_follows_a_rename_during_lookups` shows that a true match remains.

Names still match if that root is on GyreFS, or the daemon may not follow the link. Resolving the paths from the inode of the root could fix the first case, and was not tried for lack of time. Ignoring them would detach mounts.
`test_lookup_during_a_rename_ignores_a_chroot_in_another_directory` is the expected failure.
