# Concurrent commands load both a directory and its copy

Found by a model, testing independently. **Detected, but not prevented.**

**Symptom.** Two overlapping commands loaded one delivery from two paths, and both exited with 0.

**Cause.** The [new batch id](directory-batch-id-collision.md) contains the path, so the server sees two ids. The loader
compares them with the ids that it read at its start.

**Mitigation.** After a successful load the command reads the ids again. It reports each duplicate that committed
before its own batch, and exits with 1. The rows are still stored twice.

**What a fix needs.** The commit must fail atomically if an id with the same fingerprint and an unexpected path exists. A
check by the client before COMMIT only shortens the race, and an id without the path omits directories again.

**Cost.** A second read of the catalog per command.

**Test.** `ResumePlannerTest`, for the report only.
