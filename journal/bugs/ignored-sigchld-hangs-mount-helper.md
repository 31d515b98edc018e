# The mount helper hung if its caller ignored SIGCHLD

Found by an independent test of the operator's tools, model-labelled.

`mount.gyrefs -o _netdev` never returned if its daemon exited before it was ready. An ignored SIGCHLD survives `execve`, so the kernel reaped the daemon, and `waitpid` gave ECHILD instead of its id.

Other commands and the daemon wait for children too, so `main` restores the default action for all of them. The agent launcher ignores the signal again afterwards. The fix has no cost.

`test_exit_of_the_daemon_is_reported_if_the_caller_ignores_sigchld` fails without it.
