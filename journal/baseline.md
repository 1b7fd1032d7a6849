# The baseline, and how it is measured

The tag `baseline` is commit `4692d8d6e8e6390cc2cb9e75d8f75aa1661e3ab4`, the first that ran the peak
scenario on 200 node processes on an otherwise quiet machine. Later versions are measured against it.

`bin/cohash bench --nodes 200 --lines 4000000 --duration 180`: 3 coordinators, 5 cells, 4,000 partitions and
TLS, on one 32-core AMD EPYC virtual machine. One run.

| Figure | Value | Target |
|---|---:|---|
| Queries | 1,006 | |
| Useful-answer rate | 99.90% | at least 99.5% |
| Exact | 84.8% | |
| Latency p50 / p99 | 243 / 2,659 ms | |
| With a healthy replica of every partition: exact | 99.76% | at least 99% |
| With a healthy replica of every partition: p99 | 1,318 ms | under 1 s: **missed** |
| Executions per partition | 1.010 | at most 1.05 |
| Coverage of approximate answers | 98.6% | at least 93% |
| CPU of all processes per query | 1.9 s | |
| Broken promises | 0 | |

An earlier run of nearly the same code, on the same machine while builds and fuzzers competed for it,
was 66% useful. The cluster needs about 11 cores on average and 30 in bursts, and it got 14. `nice` did not
help, because the scheduler's automatic grouping gave all 203 JVMs one share.

## Choices that the scenario leaves open

Each was settled before the first run, toward the stricter reading.

- **A node that is "down"** is killed or paused, alternately. A kill resets its connections but returns
  with a cold JIT; a pause is silent. On other machines the benchmark can only make a node pause itself.
- **The slow replicas** are drawn again every 5 s, and each delays every request by 1 to 10 s.
- **A replica that the injector left alone** was neither slow nor on a failed node at any moment from a query's
  scheduled arrival to its answer. A returning node counts as failed until it has caught up.
- **A row's half-width** is that of its widest column, relative to the true value.
- **Latency** counts from the scheduled arrival, and includes transferring and decoding every row.
- **The mix** has 36 queries of equal weight with fresh literals, including two-round subqueries, distinct
  counts, a median, a window, a rare segment and results of up to 100,000 groups.
- **The true result** comes from DuckDB at the answer's own load version, after the run, so that the
  reference does not compete for cores. Exact money must match to the cent; quotients, which DuckDB computes in
  double precision, to nine digits.

## The generator

Every row is a function of the seed and its number. Batches can therefore be generated independently and in
parallel, and the same data can be loaded in one batch or two thousand. Customers follow a Zipf law with
exponent 0.5: at exponent 1, which products use, the first of 300,000 customers would hold 5% of all orders
and every run would measure heavy keys, which `--heavy-keys` adds on purpose. Returns arrive 1% of the history
after their orders, so every batch has children whose parents came earlier.
