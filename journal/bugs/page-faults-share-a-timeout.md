# The page faults after a stall share its timeout (open)

Found by an independent client test, model-labelled.

## Symptom

A program read random pages of a private mapping over a link of 100 Mbit/s. Its daemon was paused for 1.5 s, and 49 s later the managers for 10 or 16 s. In 3 of 3 runs, the program died of SIGBUS 10 s after the start of that outage, without a lapse.

Without the first pause it survived 3 of 3 runs. It died in a fourth on an overloaded machine, where a stall of its own is likely but was not recorded.
Without the rate limit, the program waited for only about 80% of the time, and survived.

## Cause

This follows from the code. For `CallTimer`, each page READ can continue the previous one, so a thread that only faults never ends its call. `begin_request` keeps a stalled call in `ambiguous_calls` for 60 s,
and charges the time of all later faults to it. Near its end, a READ has only the grace period of 2 s, and the kernel's repetition fails at once because of `has_recent_timeout`.

## Suggested fix

Let a page READ continue only a failed one of the same node id and range, or a known `sendfile` or `execve`.

## Test

`test_page_fault_after_an_earlier_stall_has_its_own_timeout` is an expected failure. It passes if its first pause is shorter than 1 s.
