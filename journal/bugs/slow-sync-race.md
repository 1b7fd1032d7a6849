# A query waits for a sync although its version is servable

**Found by** CI, as one failure of `SlowSyncTest`; a model, testing independently, traced the cause.

**How it showed.** `awaitVersion(1)` did not complete within 30 s while the node's sync was blocked. In production, a query at a new version waited for the disk's sync, and was late if that was slow.

**Cause.** `ReplicationService.awaitVersion` tests `processedVersion` on the caller's thread, and then registers a wait on the event loop. If the event loop recorded the servable version in between, nothing ended the wait before the pass did. The failure was first taken for an unreliable test.

**Fix.** `awaitServableVersion` tests the version again on the event loop, where it is written. It costs nothing.

**Test.** `SlowSyncTest.versionThatBecomesServableBeforeTheEventLoopRegistersAWaitEndsIt` pauses the event loop to force that order. It failed without the fix.
