# The test workers kept thousands of zombies

Seen by two independent tests, model-labelled, and in a CI run in which `test_page_reads_of_a_growing_file_are_exact_and_ordered_across_nodes` took 275 s of its 600 s.

Each pytest worker is a subreaper, but waited only for the daemons that it knew. Agents, supervisors and the orphans of the lock tests stayed zombies: 8,400 near the end of the release tests.
Every splice barrier and mount search reads each of them in `/proc`, and `pid_max` can be 32,768.

A fixture now reaps them after each test. No test's workload, limit or assertion changes.
