# An internal failure after a commit was submitted did not say that it may have committed

- **Found by** a model, reading the code for other paths that [misreport a commit](http-denies-stored-schema-change.md). It was not seen on a cluster.
- **Cause.** The wait for a log entry and its confirmation reported an unexpected exception, such as that of a stopping event loop, as `XX000`, and an interruption as `57014`.
  The HTTP API counts both as a rollback, and would run a copy of the request.
- **Fix.** Once a change is submitted, both are `08007` (`Futures.awaitCommit`).
- **Tests.** `FuturesTest`.
- **Cost.** None.
