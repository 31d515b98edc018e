# LeakSanitizer reported a false leak of a daemon in a PID namespace

Found by CI on an overloaded machine. A daemon of `mount_in_pid_namespace` exited with 1, for 32 bytes from `__cxa_thread_atexit_impl`, after "Running thread 12 was not suspended. False leaks are possible."

That daemon has the host's `/proc`, on purpose. LeakSanitizer therefore lists the threads of the host's process 1, and misses the thread-local storage of a thread that has not exited yet.
In the daemon's child processes it always ended with a fatal error, which no test saw.

The harness now turns only the leak check off for those daemons. A `/proc` of their own was rejected, because the tests cover the foreign one. The failure occurred once, and was not reproduced.
