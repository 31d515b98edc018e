# An outage gave the advice to raise `address_generation`

Found by an independent storage test, model-labelled, as a regression of aafcd5a. It took `f + 1` replacements at new addresses during one run of a manager, and then any outage.

The manager compared the disk table with the file that it had read at its start. It now stops comparing after its first campaign.

Test: `test_outage_after_two_replacements_causes_no_address_advice`.
