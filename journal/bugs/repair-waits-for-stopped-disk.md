# A repair waited silently for a stopped disk

Found by an independent storage test, model-labelled. The last valid sector of a lost row was on a stopped disk, and `fsck --repair` read it without a timeout, to copy it.

That read now fails after 10 base periods if a disk is down, and the error says to start or replace it. Marking the bytes as lost was rejected: they are intact, and the mark is final.

Test: `test_repair_ends_if_the_rest_of_a_lost_row_is_on_a_stopped_disk`.
