# Errors and expulsion inside a node

## Problem

Nearly every step of a node can fail in the middle: a log append, a token request, a checkpoint. If each returns an
error, each caller needs a rule for "it may or may not have happened", and these paths are the least tested.

## Options

1. Timeouts and errors on every call, and a reset method on each component for an expulsion.
2. Infrastructure calls retry until they succeed. An expulsion destroys the coroutine frames of the incarnation and then
   its objects. One timeout, at the top, answers the application and lets the operation run on.

Compared by reasoning only.

## Choice

The second. `RecoveryLog::append`, `TokenClient::acquire` and `VersionedStore::write` have no error result. The simulator
kills a process by the same mechanism, so every simulated crash tests it.

Costs:

- An operation that timed out keeps waiting for its token. Each one checks a deadline just before it commits, or a
  write that failed with EIO could land minutes later (`late-effects.md`).
- Cancelling only part of an incarnation is unsafe, since a transaction may be half applied. Nothing does it.
- Boost.Asio's coroutines were not used for protocol code: they are cancelled by signals and exceptions, which run more
  code in a process that is supposed to be dead. Asio drives the sockets.
