# A stall moved the role to a machine that only seemed idle

Found in [our run on 700 machines](../where-the-time-goes.md): after one node's pause, the log's role moved twice, and the checkpoint stayed at half its rate.
The loads of the successors had been measured while the job waited for the paused node.

| Signal of a stall | Verdict |
|---|---|
| The view shows a lapse or a recovery | It shows none for the first 4 s, in which those loads were measured. |
| The metanode has a request that waits | The log's metanode has none while the ranks wait for the checkpoint. |
| The rate during the measurement is below that of the interval which caused it | Both can lie within the stall. |
| The inode's changes are below a quarter of their recent peak rate (chosen) | It needs no message. It is checked before and after the measurement, and ends after 15 s, since a lower rate may last. |

A slow metanode is exempt, because it is the cause of such a stall. So is the first move of a role, which has no good placement to lose, and decides the speed of a job's start.

**Cost:** if a metanode's own saturation cuts the rate to under a quarter, its role moves up to 15 s later.

Test: `KeepsTheRoleWhileAStallOfTheJobMakesAnotherMachineIdle`, in the simulator. Whether this restores the rate on 700 machines is not measured, so the known issue stays.
