# A healthy node was expelled for its link to a dead one

The refused speed work had a fix without a test. A directed test then failed in 10 of 10 seeds on the released code.

Of two members that cannot reach each other, the leader expels one, unless one has stopped renewing. A dead member counts as renewing for 2.4 s. If it died in that time before the decision, the leader could
choose the healthy end, and both were lost.

The leader now probes the end that would stay. If that fails, it waits 3.2 s, and expels the other only if both still renew. The earlier fix gave up after a failed probe. That would never
end a broken link between two members that renew, but which the leader cannot call.

The cost is up to 4.8 s more for that decision, if the probe fails. A member that dies after the probe is still expelled along with its peer.

Test: `ReportTest.EndThatDiesJustBeforeTheDecisionIsLeftToItsLease`.
