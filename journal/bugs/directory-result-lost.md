# A retried directory change failed after the directory's deletion

Found by reading, in an independent test of the protocols, model-labelled.

The result of a directory change is stored in the directory. If the reply to an `unlink` was lost, and another node removed the empty directory, the retry found no result and failed with EIO, although the
`unlink` had succeeded.

The sender now pins the directory's open token for the whole change, which delays the deletion but not the removal. A deleted directory then proves that no attempt has succeeded. Pinning only for the retry
would have been too late for a sender that is paused in between.

A node's first change of a directory costs one more token request.

`LateEffectTest.RetriedRemovalGetsItsResultAfterTheRemovalOfTheDirectory` shows it.
