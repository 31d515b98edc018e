# One slow survey made a healthy node lapse

Inferred by an independent test of overload, model-labelled, from a run of 128 ranks on each of 253 machines. Two nodes lapsed without a fault. Both had 41 to 60% of stolen time, and had lost a tenth of their probes. No run on one machine has reproduced that.

## Cause

`ReportArbiter` judged a reported link by one probe of 1.6 s. That probe runs during the survey, in which every other member also probes both ends.
The load behind the report probably came from the [notices of stalled writers](stalled-writers-notify-all-nodes.md).

## Fix

After the survey, the reporter probes its peer once more. For a single broken link that costs no time, because the leader already waited 3.2 s for the possible death of an end.
A node that reaches no other node now lapses 1.6 s later. If the reporter does not answer the leader either, that is 3.2 s.

A second whole survey was rejected, because it would load the two ends again. A node that misses both probes, after the four that precede its report, still lapses.

Test: `ReportTest.LinkThatFailsOnlyOneSurveyExpelsNobody`, which fails without the guard `link_recheck`.
