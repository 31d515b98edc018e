# A listing that recreated its entries never ended

Found by an independent test of applications, model-labelled.

A loop over `os.scandir` that edited five files in place, by creating each anew, returned the same names for ever, and converted each file 200 times in its first 1,000 steps. A new entry gets a cookie above all
others, and READDIR had no upper bound. POSIX allows that, but ext4 and tmpfs return each name once.

An open directory now stores the highest cookie at the start of its listing, and again at each rewind. Encoding that bound in the offsets would need no state, but gives 32-bit programs EOVERFLOW. Filtering the
reply would have hidden the EIO at the end of a damaged directory, so the bound is part of the request.

The start of a listing costs one more request to the metanode, unless the directory's attributes are cached.

`test_listing_that_recreates_its_entries_visits_each_once` and `test_rewound_listing_has_the_new_entries` show it.
