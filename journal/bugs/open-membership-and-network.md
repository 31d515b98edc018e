# Open bugs of the membership and the network

Model-labelled reviews listed them. Each is reproduced by a test that is expected to fail.

| Bug | Test | Why it is open |
|---|---|---|
| A frame that is changed on the network path is accepted if its CRC still matches. A proxy changed 9 bytes of a reply, and `getxattr` returned them. A changed append was stored in one of two runs. | `test_changed_reply_with_a_valid_checksum_is_rejected` | A fix needs a session key from the handshake, and a keyed hash of every payload byte, in a new protocol version. Zero-copy sends and stored sector checksums avoid such a pass today. Not tried. |
| After a pause of its machine that no clock shows, a node reads stale cached data for the rest of its lease. | `PausedMachineTest.CachedReadIsNotStaleIfNoClockShowsThePause` | The node's memory and clocks equal those of a node that was never paused, so only a message for each read can tell. [`ptp_kvm`](../paused-machines.md) could narrow it on KVM. |
| A node that has lost only its link to the leader is expelled. | `NodeThatLosesOnlyItsLinkToTheLeaderStaysAMember` | A standby manager would have to relay renewals and views. The leader also serves tokens and space, so a relayed lease alone would turn the expulsion into an endless stall. Not tried. |
| A node that blocks others is never expelled while it reports a kernel wait. It was still a member after 5 minutes of reports. | `StalledNodeWithAnEndlessKernelWaitIsExpelled` | With a time limit, any user could have a node expelled, and [the expulsion would not end the wait](../kernel-wait-cycles.md). A fix must tie the exemption to the one file or rename that waits. Not tried. |

`LeaseTable::is_isolated` also counts a dead disk whose data has been rebuilt, by reading. The next dead failure group then causes one needless election, after which the new leader ignores both.
