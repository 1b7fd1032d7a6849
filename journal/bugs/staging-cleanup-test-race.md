# `StagingServiceTest` failed by chance

**Found by** a model, as one failure of the full suite; another model found the cause by reading.

**Cause.** The test advances a simulated clock, while each cleanup ran on a real thread. Guava's `cleanUp` reads the clock, and skips its work if another cleanup holds the lock. So an early cleanup could suppress all later ones. In production the next tick repeats the cleanup; the test had no further tick.

**What failed.** Pauses between the ticks only make the race rarer.

**Fix.** The service takes the executor of its cleanups, and the test runs them on the simulation's thread. `deletesAnAbandonedTransferWithoutAFurtherLoad` keeps its times, and no longer polls.
