# A round stalled although the nodes were idle

- **Found by** `RandomQueryTest` on 32 cores, seed 148 of the schema "multiple roots with split keys".
- **Symptom.** A query of 1 s took three quarters of its deadline, and lacked rows. In all reproductions the answer was labeled approximate, with 2 of 5 partitions and `_groups_possibly_missing`.
  Other runs were prompt, but approximate from about half of the buckets. It needs many cores: `-XX:ActiveProcessorCount=32` showed it in 4 of 8 runs.
- **Cause.** Each worker of this large plan is charged about 130 MB of buffers, so a node's workers filled the pool. The scheduler took that for a growing result and closed the job.
  A closed job starts no further partition until its round has ended, so the coordinator waited for partitions that no node would start.
- **Fix.** A shortage first only ends the workers. Large results close the job as before. With small results, the job restarts with one worker, or late in the round samples each partition at once.
  A restart also reopens a closed job, whose new queues would otherwise have waited in the same way.
- **Tests.** `CoreSchedulerTest.jobWhoseBuffersFillTheMemoryAsksForARestartWithOneWorker` and the three after it. The query was then exact in 80 of 80 runs, and `RandomQueryTest` includes it.
- **What failed.** Halving the workers left 12 of 80 answers approximate: a prepared fragment keeps the buffers of idle executions, so only a new preparation frees them.
- **Cost.** Such a job repeats up to a third of its round, on one core. A job with large results still leaves its unstarted partitions until the round ends.
- **Review.** Another model checked the change to `jobThatFillsTheMemoryReturnsItsSample`. Its assertions are unchanged, but its job now has large results. Its former case, small results beside another job,
  was tested only up to the request for a restart: the scheduler's and `LocalAttemptTest`'s tests passed when that restart kept all workers. `restartedJobThatFillsTheMemoryAgainReturnsItsSampleFromOneWorker` has the former limits,
  and `LocalAttemptTest.estimateWhoseBuffersFillTheMemoryRestartsAndCountsEachBucketOnce` follows the restart to its result.
