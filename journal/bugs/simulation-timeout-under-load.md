# The simulation of 2,000 nodes failed on a loaded machine

Found by the test suite, at a load average of 170 on 32 cores: `seed 1: the process ended with wait status 14`.

Each seed had 600 s of wall-clock time, to end an endless loop. That asserted a speed. The simulator has one thread and never blocks, so the limit is now 600 s of CPU time.
An independent review, model-labelled, noted that this misses a blocked process, so an alarm of 50 minutes remains. No limit in simulated time has changed.
