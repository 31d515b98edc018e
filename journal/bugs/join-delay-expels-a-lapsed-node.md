# The fifth pause of 5 s expelled a node

Found by an independent test of the core, model-labelled, in 2 of 2 runs. The leader delayed the fifth join by 32 s, counted that time as silence, and expelled the node after 30 s.
A random history met it at the fourth failure: a pause hit the resumption after a delay of 16 s, and such a successor gets no new timeout.

`AdmissionControl` never compared its delay with the lapse's remaining time. The delay now ends when half of `expulsion_timeout` is left.
A margin of one or two lease periods would not cover the second history. Stopping the lapse clock during the delay would keep the node's locks for 62 s, beyond the timeout of its own calls.

Cost: a node that keeps lapsing is held out for about 11 s instead of up to 32 s, so it can stall the users of its files for one lease period in about 15 s.
A restarted or expelled node keeps the whole delay.

Test: `LapseTest.JoinDelayAfterRepeatedPausesExpelsNoNode`, which fails without the guard `lapse_join_delay`.
