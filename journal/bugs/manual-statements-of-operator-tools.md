# Five statements about the operator's tools were false

Found by an independent test of those tools, model-labelled, which compared them with the manual.

| Statement | Observed | Change |
|---|---|---|
| The mount helper refuses `suid`, `dev` and `remount` | With `-s` it ignored them, because only `ro` and `noexec` were exempt from that flag | It refuses them. `test_sloppy_mode_ignores_only_unknown_options` fails without that. |
| Only internal counters appear at their first event | So did three metrics of expulsions, which nothing registered earlier | A manager registers them at its start. `test_documented_metrics_exist_before_their_first_event` fails without that. |
| fsck does not report damage that redundancy covers | It reports corrupt sectors and the shards of a stopped disk | The manual says so. fsck waits only for the repairs that the leader knows of, and a check that hid missing redundancy would be wrong. |
| The superblock has format version 2 | 4 | The manual links to the current version. |
| A duplicate key gives `FILE:LINE: KEY: CAUSE` | It is a syntax error of TOML, whose cause names the key | The manual says so. |

The fixes cost nothing, and no attempt failed.
