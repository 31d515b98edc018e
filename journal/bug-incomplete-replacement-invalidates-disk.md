# An incomplete replacement makes the current disk count as rolled back (open)

Found by an independent storage test, model-labelled, as a regression against caab361. Of three disks, one stayed down after a clean stop. A second block server ran for 3 s
on a zeroed disk, and restarted on its unchanged one. It logged a rollback, and nothing mounted within 70 s, although both running disks had every write.
With the absent disk zeroed too, the cluster mounted and falsely reported lost metadata. No data was lost.

Cause, by reading: `store_peer_record` stores the boot of an incomplete replica, and `lacks_boot_record` takes it as proof of a later state, although that boot never served.
The record is deliberate: the replacement can [finish and serve](bug-rebuilt-predecessor-undetected.md) before the peer gets another one. Without it, old files were served.

No fix was attempted, for lack of time. Left to try: mark such a record as provisional, and let the replacement serve only after its peers have stored a final one.
Each peer then counts only a final record as proof. A peer that stops between the two must not bring the old files back.

Test: `test_current_disk_serves_after_an_incomplete_catch_up_of_a_zeroed_disk`, an expected failure. It passes without the zeroed disk.
