# Concurrent exchanges failed for memory instead of waiting

- **Found by** the [independent check](../independent-check-of-0.4.md); a model wrote the script.
- **Symptom.** Of 48 concurrent exact joins on four nodes of 256 MiB, 32 got 54000: 27 by a revocation, and 5 by a refused claim of an exchange.
- **Cause.** The queue starts 12 exact queries whatever they need, and a full pool fails its largest holder. That query ran once more at once, beside the same others, and its second error was final.
- **Fix.** The error has another hint if other accounts held a quarter of the pool. A query that ends with it, and did not run alone on its coordinator, [waits and runs again](../../docs/internals/dispatch.md#memory) (`MemoryRetryQueue`).
  That covers every query of a user table, so also the [broadcast of a large write](concurrent-large-writes-exceed-memory.md).
- **Rejected, by reading.** Waiting on the nodes: queries that hold memory on several nodes would wait for each other. Admission by an estimate: the memory of a join is not known before it runs.
- **Tests.** `RetriesTest` and `MemoryPoolTest`. `concurrent_exchanges_exceed_memory.py` now answers all 48. It needs about a minute of four idle cores within its deadline of two, so it runs only when named.
- **Cost.** A query that is too large by itself can count as contended, since its own exchange is another account. Beside other queries, it then runs up to seven times, and fails after 32 s of delays or at its deadline.
- **Limits.** A query is not repeated if it was the only one of its coordinator, even if the queries of another coordinator held the memory. New queries do not wait for a retry, so under a lasting overload all six retries can fail.
