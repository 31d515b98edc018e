# Three documented procedures were incomplete

Found by an independent test of the operator's tools, model-labelled. caab361 has them too. Each was an error of a page, so the code is unchanged.

**rsync skipped the files with lost bytes**, and exited with 0. Such a file keeps its size and modification time, so it passes rsync's comparison, and still gives EIO.
The restore now uses `--ignore-times`. A new modification time was rejected: before a repair nothing could set it, and after one, `rsync --update` and make would take the damaged file for the newer one.
`test_documented_rsync_command_restores_lost_bytes` runs the command of the page, and fails with the old one.

**A disk that was added after an image backup** has no image, and "start all block servers" included it. The restored disks took its newer metadata, 30 of 30 files gave EIO, and `status` was critical.
The cluster cannot distinguish that from three rolled-back disks beside the only current one, where this is the right result. The procedure now restores the configuration, and zeroes later disks.
The tester's script passes with the restored configuration. `test_images_are_restored_after_a_disk_was_added` follows the procedure; it cannot fail for the old text.

**A change of all addresses left the cluster down** if the leader's file lacked two added disks, because `address_generation` applies only the entries of that file. docs/disks.md now requires complete files.
A refusal by the leader was rejected, because a dead added disk is legitimately absent from the file, and would then block the start.
