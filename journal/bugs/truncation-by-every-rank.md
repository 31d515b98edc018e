# `ftruncate` by every rank of a large job fails with EIO (open)

Found in release 0.5.0 by an independent test of scale, model-labelled.

Four ranks on each of 500 nodes truncated one file to the same size, and wrote their regions. 759 calls of the 2,000 ranks failed with EIO, and the longest took 81 s. With one truncating rank, it took 0.9 s. All daemons shared 10 cores.

## Cause

This is from reading the code. `AttributeEditor::commit_attributes` takes the metanode role and starts a new generation, even if the size is unchanged. The new metanode rebuilds the size from all nodes that have the file open. So the calls are serial, and cost ranks times nodes in messages. `open(O_TRUNC)` and `futimens` do the same.

## Suggested fix

No fix was tried. Send a truncation that does not shorten the file to the metanode, as a size report with a time.

## Test

`test_truncation_to_the_current_size_by_every_node_keeps_the_metanode` is an expected failure. Its 12 nodes rebuild the size 11 times.
