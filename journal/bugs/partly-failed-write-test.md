# `test_partly_failed_write_stores_a_prefix` failed on a new kernel build

**Found by** CI on Linux 7.3.0-fc-v892: the io_uring write with `O_DIRECT` returned its full count in 120 of 120 runs. On 7.3.0-fc-v793 the test passes.

## Cause

The test was wrong. The first guess, from an independent client test (model-labelled), was that the `kOnlyUnwritten` guard had not fired, which would have
been a loss: the same guard protects an `RWF_APPEND` whose entry has been replaced. It does fire. The two builds differ in the
[offset defect](../../docs/internals/calls.md#the-offset-defect):

| Kernel | After the third request is refused with EINTR |
|---|---|
| With the defect | `io_write` repeats the remainder at the wrong offset. The daemon refuses that too, and the result is a prefix. |
| Without it, with `O_DIRECT` | `io_write` repeats the remainder at the right offset. The refusal has raised the cached size, so the request can no longer be an append, and succeeds. |
| Without it, otherwise | The entry already runs on a worker, which does not repeat it. The result is a prefix. |

The full count with all bytes stored is the result of a local disk. `count <= 2 MiB` asserted what the kernel does.

## Replacement

The test now also requires that the guard has refused a request, which it never checked. It accepts the full count only where the probe shows no defect, and
compares every byte with the count in both cases. With the defect, it is unchanged apart from the new requirement.
