# A query that follows an oversized one ends a node

**Found by** a model, as one failure of `OversizedQueryTest` on busy cores.

**How it showed.** In a loop of three of that test's queries, on nodes of 256 MiB and 3 cores, a node exited with `OutOfMemoryError` in rounds 14, 20 and 25 of three runs. The first query alone ran 60 rounds.

**Cause.** A canceled task released its reservation at once, while its workers kept their buffers until their next checkpoint. The next query then filled the pool again. A histogram showed 123 MB of `long[]`, of which the running query needs 57.

**Wrong guess.** I first blamed the array keys of the percentile, which were charged 64 bytes each and take about 110 with their map entry. They are now charged by size, but the node still exited.

**Fix.** `Preparation` closes the reservation when its last execution has ended. A request that such memory would satisfy waits without revoking anybody, since it would otherwise fail for memory that is about to be free. The loop then ran 90 rounds.

**Tests.** `LocalAttemptTest.cancellationStopsTheWorkersAndReleasesTheirMemory`, `MemoryPoolTest.largestRequestWaitsForAReservationThatIsClosing`. The fake backend of the first now waits for memory, as the engine does; it used to fail at once.
