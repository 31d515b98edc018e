# A second SQLite connection read without a lock after an expulsion

Found by an independent application test, model-labelled.

A process had a read transaction while its node was expelled. It then opened a second connection, read an uncommitted page of another node, and later committed that page.
Four rows of a transaction that was rolled back stayed in the database, without any error.

A POSIX lock belongs to a process and a file, so SQLite requests no second one. The daemon failed the old descriptors and all changes of the holder, but not its reads through a new descriptor.

| Option | Verdict |
|---|---|
| Refuse the open | A program could not lock the file again before it closes the old descriptor. |
| Refuse reads until that close | It fails a reader that has locked the file again, which worked in `caab361`. |
| Refuse reads until any new grant | A lock on another record would end the refusal. |
| **Refuse reads until that close, or until new locks cover the lost ranges** | Chosen, in `LockHolderTable::verify_reader` |

The first version failed `test_expelled_holder_cannot_write_under_its_lost_lock`, which reads after its new request got EAGAIN. A request that the lost lock covers in range and mode could not have
conflicted, so that error tells the process of the loss, and now counts like a grant. SQLite's upgrade to a write lock does not count.

It costs one comparison for each read. While a lost lock exists, a read also scans the holders, with one `tgkill` for each of its file. The second connection of the tester's script now fails at its first read.
`sendfile` and mappings are not refused, because all processes share their pages. After a restart of the daemon, the file has another `st_dev`, so a program takes it for another file.

Test: `test_holder_of_a_lost_posix_lock_reads_its_file_only_under_a_new_lock`.
