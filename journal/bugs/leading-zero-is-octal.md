# An integer option with a leading zero was octal

Found by an independent operator test, model-labelled: `quota set --inodes 010` set a limit of 8. By the same rule, `snapshot delete --id 010` would have deleted snapshot 8.

CLI11 converts integers with the base that their prefix implies. `use_decimal_integers` now removes leading zeros from the value of every integer option.

Test: `test_integer_with_a_leading_zero_is_decimal`
