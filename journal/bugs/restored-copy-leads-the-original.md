# The manager of a restored copy stopped the original cluster

Found by an independent test of the operator's tools, model-labelled. caab361 has it too. The images, key and configuration were restored on other hosts, with new addresses but the old `address_generation`.
The copy's manager passed the settings check against the copy's block servers, read the original addresses from their disk table, and campaigned there. It won at the next restart of the original's leader.

A block server now gives no vote to a candidate whose file has no address of the disk table, and shares no manager address with its own.
The first fix (93c9110) compared the names and addresses of the managers alone, in the belief that such a server could get no lease anyway. An independent test of it, model-labelled,
showed that the documented renaming of the only manager then stopped the cluster.
A refusal of every candidate that the file does not list was rejected: an outdated file would then cost a vote after each added manager.
So was a manager that ignores a table without any of its addresses, because the documents allow such a file.

The copy's block servers can still connect to the original's, so the procedure now demands a new key too.

Tests: `test_manager_of_a_restored_copy_is_not_elected_by_the_original` and `test_block_servers_vote_for_a_manager_that_they_list_under_another_name`.
