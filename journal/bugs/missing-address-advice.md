# A manager did not say why changed addresses gave no leader

Found by an independent storage test, model-labelled. After a replacement, all addresses were changed without a higher `address_generation`. No leader was
elected, which is intended, but the log lacked the advice to raise that setting.

The manager compared the addresses only after it had read the cluster record. After a replacement the block servers store a disk table, which the manager
adopts first. It then asked the old addresses, and never got to the record.

It now also compares them when a query gets no quorum. Reporting every difference there was rejected: a file that predates one replacement would get the
advice in each cold start, and following it would bring the old address back. So more than `fault_tolerance` addresses must differ. There is no cost.

Test: `test_manager_advises_a_new_address_generation_after_a_replacement`, which also follows the advice.
