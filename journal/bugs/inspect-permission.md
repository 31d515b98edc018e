# `inspect` showed another user's private file

Found by an independent permission test, model-labelled.

## Symptom

Any user could see the tokens, their holders and the layout of a file with mode 0600, though not its contents.

## Cause

The query is an extended attribute in the `system` namespace, for which the kernel checks no permission. The handler checked none either.

## Fix

The handler requires the permission to read the file, against its current attributes. `Authorizer::verify_access` does not serve, because it trusts a check that the kernel has
not made here. The other query, `stats`, shows only counters of the mount.

## Cost

One fetch of the attributes for each `inspect`.

## Test

`tests/system/test_inspection_permission.py`
