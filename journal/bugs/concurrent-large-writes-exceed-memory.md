# Concurrent large writes failed with 54000, although each fitted

- **Found by** a model, as a lead from a stress test.
- **Symptom.** Of 38 concurrent `CREATE TABLE AS` with a broadcast of 10 MB, on heaps of 512 MiB, 27 got `54000`. Release 0.4.0 failed 33 of them. Writes without a broadcast all committed, in both.
- **Causes.** Jobs start beside each other before their need is known, and waiting jobs hold their fragments. The pool then revoked the largest job, often for a query that computed another write's broadcast, and that was final.
- **Fix.** `WriteAdmission` and `WriteJobs` repeat a revoked job that may fit, without the role's other jobs, and defer a fragment that exceeds the role's share.
- **A wrong guess.** The first fix repeated only jobs that had run beside other write jobs, and 18 of 38 still failed. With the second, 1 of 24 did.
- **Tests.** `WriteSimulationTest` and `RetriesTest`, since [writes became queries](../one-runtime.md). `concurrent_large_writes_exceed_memory.py` failed 7 of 16 statements before; it is not in CI, because it depends on timing.
- **Later.** The query that computes a broadcast is [repeated too](concurrent-exchanges-exceed-memory.md) if a node revokes it. With 40 sessions instead of the script's 16, one failed before and none after, in one run each.
- **Cost.** A revoked job loses its work. An oversized write beside others fails later. `RunWriteJob.Definition` has a new ignorable component.
