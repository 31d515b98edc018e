# Duration of the test command

## Problem

`scripts/test` must finish in 25 minutes on 32 cores, and in 90 minutes (10,800 CPU seconds) on 2. It built about 290
sources in four presets, linted each source, and ran every unit test under both sanitizers, one stage after another.
All numbers below come from a machine with a load average of 40 to 190 on 32 cores, and each was measured once.

One typical source took 7.4 s to compile, of which 4.8 s was parsing, and 13.6 s in clang-tidy. Parsing the whole
`fs` library as one translation unit took 12.1 s. The library headers were the cost, not the project's code.

## Changes

| Change | CPU time before | CPU time after |
|---|---|---|
| Unity build in batches of 12, release preset | 2,080 s | 790 to 860 s |
| Unity build for clang-tidy | about 4,000 s (290 times the sample) | 870 to 960 s |
| ASan unit tests with 4 seeds, without the injected bugs and the 700-server test | 2,010 s | 530 s |
| TSan builds only `gyrefs` and the two test programs that have threads | not measured | 460 to 610 s to build, 26 s to run |

The system tests mostly wait for leases and timeouts. Running the other checks beside them hides 468 s of elapsed time.

## Costs and rejected options

- A unity build needs unique file-local names in each target; twelve were renamed. It can hide a missing `#include`, and
  clang-tidy checks that inspect only the main file no longer apply. A plain `cmake --preset` still compiles each
  source separately.
- Precompiled headers were not tried, because clang-tidy would still traverse the declarations once for each source.
- The first guess was that the whole-cluster simulation was expensive. It is not: a seed takes 0.25 s, and each injected
  bug was found within 65 seeds (522 for `skip_silent_holder` at a later commit). The release stage keeps all of it.

## The debug build

Two classes named `gyrefs::Placement` shared one destructor symbol. Inlining hid that, and `gyrefs format` crashed at `-O0`.
At a load average of 10 to 70:

| At `-O0` | Time | In `scripts/test` |
|---|---|---|
| Unity build of the binary, the simulation and six test programs | 730 CPU s, 1.2 GB | Yes |
| `base`, `cli`, `fuse`, `rpc` and `runtime` tests | 22 s together | Yes |
| `block`, `cluster`, `fs`, `space`, `storage` and `token` tests, with one seed | 17 to 137 s each; they passed | No |
| 24 simulation seeds | 100 CPU s | Yes |
| 26 system tests, three at a time | 51 s | Yes |

A build without unity files was not tried, since it cost 2.5 times as much in the release preset. Comparing the sizes of weak
symbols across object files was tried as a check for such classes, and failed: at `-O0`, over 100 identical functions differ in
size. `scripts/check_type_names.py` reads the sources instead. It finds that pair, and no other. Clang emits the tail calls of
symmetric transfer at `-O0` too, so a million tasks that never suspend need no stack; a test keeps it so.

## Result

With an empty compiler cache, on 16 of the loaded cores, the command took 948 s and 9,470 CPU seconds. That extrapolates
to 79 minutes on 2 cores, which leaves little slack. The system tests use 48% of the CPU time, and the builds 33%.

With the debug stage and 565 system tests, the command takes 961 s on 32 shared cores with a warm compiler cache. An empty cache adds about 300 s.
It then needs about 14,000 CPU seconds, which extrapolates to two hours on 2 cores. The new system tests were run confined to two cores; the whole
command was not.

## At 700 system tests

The stages added up to an estimated 25 to 30 minutes. Four changes brought a whole run to 1,232 s, with a partly warm compiler cache and a load
average of 35 to 80 from other work. They were not measured separately.

| Change | Reason |
|---|---|
| The other builds run beside the release system tests | They took 4 minutes, in which nothing else ran. |
| CTest runs each GoogleTest program in six shards | `space_test` took 503 s under ASan. That whole stage now takes 201 s. |
| 16 system tests at a time instead of 12 | They mostly wait for timeouts. |
| Most clusters are in `/dev/shm` | Their short timeouts no longer depend on the [latency of a shared device](flaky-tests.md). |

The last change took the coverage of the device path away, because a disk in tmpfs needs no sync and no AIO. A model review found that, and the
marker `on_device` keeps the forecast, the format tests and some fault tests on a device.

The run takes about 17,000 CPU seconds, which extrapolates to two and a half hours on 2 cores. It was not run there.

## At 1,362 system tests: no build beside them

The builds and clang-tidy ran beside system tests whose leases last a few seconds. A model review inferred that this load causes the
command's own failures; that was not measured. `scripts/test` now has two phases: all builds and other checks, and then the system tests alone.

One run of d6fd493 took 3,047 s on 32 cores that other work kept at a load of up to 120, which also inflates the CPU times:

| Part | CPU seconds | Elapsed seconds |
|---|---|---|
| Builds: release, debug, ASan, TSan | 2,324; 1,028; 3,433; 1,131 | 104; 84; 677; 99 |
| CTest: release, debug, ASan, TSan | 1,649; 135; 4,914; 42 | 340; 51; 1,210; 12 |
| Fuzzers with their build; Spin; lint | 1,520; 170; 1,909 | 189; 61; 165 |
| System tests, 16 at a time: release, debug, ASan, TSan | 5,929; 179; 3,960; 4,464 | 790; 140; 402; 481 |

The sum is 32,800 CPU seconds, or 17 minutes of 32 fully used cores. The assumption that the system tests only wait is wrong: they use 44% of it.
So scheduling alone cannot reach the goal of 20 minutes, and separate phases are slower than overlapping ones. Repetitions of the same tests had
to leave the default. The effects of the following changes were not measured separately.

| Change | Reason |
|---|---|
| `debug`, `fuzz` and the full `asan` and `tsan` are extended stages, which run before a release | They took 20,800 of the CPU seconds. The price is that a memory error in the simulated code is found later. |
| New stages `asan-short` and `tsan-short`, with 88 system tests instead of 494 | They keep the code with threads and the FUSE adapter, which the simulator does not run. |
| `--dist loadgroup`, starting with `posix` and `faults` | By default, xdist assigns batches of neighbouring tests, so one worker can get all long tests of a file. |
| Spin, lint, the packages and the include check run beside the builds and CTest | They fill the cores during links and the last shards. |
| Up to 24 system tests at a time instead of 16 | At 16, they used 7 to 10 cores, and no compiler runs beside them now. |
| `known_issues` is a stage outside the default | Its expected failures are not strict, so they could hardly fail the command. |
| New stages `package` and `includes` | Both builds had broken unnoticed. `includes` uses `-fsyntax-only`, and omits the tests. |

Not tried: an order by recorded durations, which would need a file that every new test outdates, and a shared cluster for each module of `posix`.

The first guess for the failure of `scripts/package` was the one direct use of `<linux/mount.h>`. Removing it changed nothing, because `<linux/io_uring.h>`
includes that header too. The two sources that need `<sys/mount.h>` are now outside the unity build.

Building the packages is not enough. The first run of `scripts/check-package` could not mount, because the bundled libfuse 3.18 rejects the option `atime`,
which Debian's 3.14 accepts. The `package` stage therefore also runs a forecast cycle.

## The first whole run of the split gate

`253dfb8f` passed in 1,215 s on 32 idle cores, with a mostly cold compiler cache. `d6fd493` took 1,451 s with a warm one and more sanitizer stages.

| Part | Seconds |
|---|---|
| Builds, unit tests, simulations, models, lint, includes and packages | About 550 |
| 1,300 system tests of the release build, 24 at a time | 359 |
| 88 of them under ASan; under TSan | 146; 153 |

Each sanitizer stage waited for one test of `test_restart.py`, which takes 130 s, where the next takes 50 s. That file now runs under the sanitizers only in the extended stages.
