# The documented replacement on a new host was refused

Found by an independent test of the operator's tools, model-labelled. `failure_group` defaults to the host of the address, so a new address changed it.
`gyrefs disk replace` then named a key that the file did not have, and said that it cannot change. `caab361` does the same.

Taking the group from the cluster was rejected: each process derives the placement of metadata, and the digest of its settings, from its own file before it
reaches any server. The refusal stays. It now names the default and the line to add, and docs/disks.md has that step.

Test: `test_invalid_changes_are_refused`.
