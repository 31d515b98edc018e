# A short repair ended before a replica asked for its merge

`RandomDamageTest` got a second run of each seed with snapshots. Of 600 new seeds, four failed, and none had wrong bytes.

| Seeds | Cause |
|---|---|
| Two with lost logs | The test's own rule. A snapshot lacked a name from the lost metadata log, which [a live directory may too](../../docs/internals/damage.md#limits). It now allows ENOENT after that kind of damage. |
| Two of the 120 with corrupt disks | The repair reported a clean file system, and the next check asked for another repair. |

A replica asks for its merge 3 s after the admission of its disk. The other replicas of its set had merged already, so the check of a small file system finished in 0.3 s, and nobody answered that request.
Snapshots have no part in it.

The repair now waits up to 6 s for the disks that are catching up, and runs once more if one asks. 500 seeds with corrupt disks then passed. No directed test fixes that order of events.
