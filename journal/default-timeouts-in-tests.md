# The product's timeouts in the fault tests

An independent review, model-labelled, found that most fault tests never met a lapse. The harness of the system tests and the simulator both set `expulsion_timeout = 0`, while users get 30 s.
With `--lapses`, the simulator also capped `operation_timeout` at 20 s, which could hide a stall from its check of 60 s. Most bugs of the resumption had been found outside the suite.

| Option for the system tests | Verdict |
|---|---|
| Change the harness's default | It loses the present variants, and the tests that need an expulsion wait 30 s more. |
| A second variant for a list of modules | A new test would not get it. |
| Every test in `faults` runs with both, unless it is marked (chosen) | About 200 more tests. |

We first ran all 306 tests of `faults` with 30 s against `5e99bc4a`, on an overloaded machine. Six failed. Five assert an expulsion that a resumption rightly prevents, and now have the marker `fixed_expulsion_timeout`.
The sixth, `test_full_metadata_area_can_be_emptied`, had a race of its own with the deletion of its files. No failure was a bug of the product. The tests of `test_lock_reclaim.py` take 30 to 60 s each in the new variant, because
they wait for real expulsions. The other directories still run with 0 s.

The simulator has `--default-timeouts`. We expected it to show the locks that stay held for 85 s when most nodes are dead, but 3,400 seeds passed: 3,000 with `--idle-locks`, and 400 with snapshots, quotas, delays and the spool.
So that known issue still has only its system test. CI runs 200 of those seeds.
