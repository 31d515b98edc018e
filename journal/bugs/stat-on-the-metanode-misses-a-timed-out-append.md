# A `stat` missed an append that had timed out

**Found by** seed 10544 with `--lapses --timeouts --delays` on 997d21df. An append failed with EIO. The next `stat` on its node gave the old size, and a later one included the append, contrary to I14.

**Cause,** from reading: the metanode dropped its own cached attributes only after the admission of the append. The call could time out between the two, and a local `stat` then needed no request. The release has the same order.

**Fix:** the attributes are dropped before the admission. The write pin on the end of the file keeps them from being cached again. With only that change, the seed passes.

There is no directed test, and later changes have given the seed another path. 1,200 other seeds of that mode passed without the fix.
