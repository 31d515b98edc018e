# Renames from another PID namespace stalled all nodes

Found by an independent test of the client, model-labelled. It predates `14db508`. Six processes on three nodes made random renames and exchanges, and one daemon had its own PID namespace. In 2 of 2 runs, calls on every node gave EIO after 55 s.

After the lookup of a moving directory, the next GETATTR of that thread waits for the agent. It waits only 200 ms if the thread's last lookups show that it may hold a kernel lock. Threads without an id overwrite each other's
lookups, so a rename waited without that limit, under the lock that the agent needed. The remote rename waited for the agent, and held the permit of the cluster.

Such a thread now always gets the short wait. With a slow agent, its retry can therefore end with ESTALE, without effect.

`test_concurrent_moves_by_threads_without_an_id_do_not_deadlock` fails without the fix. The script of the find passed a run of 60 s.
