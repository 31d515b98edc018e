# `fs.protected_hardlinks` and `fs.protected_regular` were read only at mount time

A known limit of release 0.5.0. The daemon repeats these checks of the kernel for an inode that another node has changed, and used the values of its start.
It now reads both files with each caller's privileges, which costs two reads of `/proc/sys` on the event loop.

There is no test, because one would have to change a setting of the whole machine.
