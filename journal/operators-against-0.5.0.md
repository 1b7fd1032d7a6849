# The first new operators, against release 0.5.0

A model ran this, after the [dense keys](../docs/internals/engine.md), [windows](windows.md), [value sets](value-sets.md) and the [piecewise merge](large-groupings.md) had landed.

## Method

```sh
bin/cohash bench depth --partitions 1 --executions 1 --rounds 1 --seed 78 OPTIONS
```

be76e4d8 and 7d93abfe ran alternately, three times each, on a virtual machine with 32 AMD EPYC cores. The four workloads ran side by side, on 8 cores each. No checked answer was wrong.
The figure is the nodes' CPU seconds for one pass, including their compilers and collectors.

| Workload | Options | be76e4d8 | 7d93abfe |
|---|---|--:|--:|
| Wholesale: 31 queries, model-written without sight of the engine | 6 million lines, `--warm-up 4` | 72.4, 78.9, 72.3 | 47.0, 41.4, none |
| The pricing mix | 24 million lines, `--heavy-keys 2 --warm-up 16` | 9.8, 13.1, 12.4 | 12.2, 12.7, 13.0 |
| Rentals | 16 million lines, `--warm-up 14` | 5.5, 8.6, 12.4 | 9.8, 9.0, 5.1 |
| TPC-H | 12 million lines, `--warm-up 30` | 3.4, 3.7, 3.8 | 4.4, 3.2, 2.7 |

In the last run of 7d93abfe, the cores waited 1,041 s for their host, against at most 18 s in the others, and wholesale printed nothing within its limit of 290 s.

## What it shows

- **Wholesale takes about 40% less,** and its coordinator 2.8 s instead of 10. DuckDB's CPU over Cohash's rose from 0.70 to 0.79 to 1.3, as a geometric mean. The goal is 12, and 11 to 15 queries still take more than DuckDB.
  The regression by product is now 40 to 50% of the pass.
- **The pricing mix, the rentals and TPC-H show no gain.** `repurchase_price_ratio` fell from 570 to 1,170 ms to 390 to 450, but the sum is inside the noise.
  An earlier comparison with 106c68f2 found none either: ratios to DuckDB of 3.6 to 4.0 before, and 3.5 to 3.9 after.
- **This benchmark is too noisy at this size.** The pricing mix costs 7 to 9 ns a line here, against 4.8 to 6.2 at full depth, and one build's rentals vary by a factor of 2.3.
  In several runs of both builds, the later queries of the pass all cost about twice as much as in the others. That fits G1 marking continuously, which was seen on one node elsewhere and
  ended after a restart with `-XX:-G1UseAdaptiveIHOP`. Neither the cause nor the flag was tested here. If it holds, it also costs production nodes, so it is the first thing to check.
- The wrong guess was that the prototypes' gains would carry over. In the product, the second scan for split keys and the results of each sampling unit cost as much as the operator that was replaced.
