# One block server's outdated addresses spread to the cluster

Found by an independent storage test, model-labelled, as a regression of a0cbe04. One file had a new `address_generation` with old addresses. No leader was elected,
even after that file was corrected.

The server applied its file to its stored disk table, and served the result, which others adopted and stored. Now only committed tables are stored and served, and each
process applies its own file. There is no cost. Test: `test_outdated_addresses_of_one_configuration_do_not_spread`.
