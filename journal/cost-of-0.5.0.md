# What the fixes of 0.5.0 cost

A model ran each command alternately on 0a9cc515 (0.4.0) and a later commit, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else.
Its host had other tenants. "Host wait" is how long the virtual CPUs waited for the host's, summed over the cores and the whole run.
The [changelog](../CHANGELOG.md) and each file in [bugs/](bugs) have the costs in availability, and [accuracy.md](../docs/accuracy.md) has the widths.

## The peak scenario

```sh
bin/cohash bench --nodes 200 --lines 4000000 --warm-up 60 --duration 60 --fault-seed 2
```

| 361 queries a run | 0a9cc515, run 1 | 2 | 3 | 9197100e, run 1 | 2 | 3 |
|---|--:|--:|--:|--:|--:|--:|
| Useful, % | 88.92 | 100 | 100 | 99.45 | 99.17 | 99.45 |
| Exact, % | 70.36 | 81.99 | 81.72 | 81.72 | 81.72 | 81.99 |
| Refused / late | 3 / 2 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| p50, ms | 881 | 388 | 334 | 347 | 285 | 252 |
| p99, ms | 2,974 | 1,581 | 1,414 | 1,566 | 1,280 | 1,267 |
| Slowest, ms | 3,028 | 2,053 | 1,881 | 2,826 | 2,018 | 2,426 |
| Coverage, % | 99.03 | 98.51 | 98.51 | 98.65 | 98.53 | 98.53 |
| CPU per query, ms | 4,159 | 3,284 | 3,117 | 3,271 | 3,100 | 3,016 |
| Slower of the two batches, ms | 6,637 | 4,104 | 3,954 | 4,485 | 4,238 | 3,372 |
| Broken promises | 0 | 0 | 0 | 0 | 0 | 0 |
| Host wait, s | 171 | 3 | 3 | 3 | 2 | 1 |

The fixes cost width: in each run, two or three answers are not useful, against none in the two runs of 0a9cc515 on a quiet host. So **0.5.0 misses the target of 99.5%** in all three.
None of those answers was late or refused, so they were wider than 5% or had only bounds. Which fix causes that was not measured. No cost shows in CPU, median latency or exact answers.

## Overload

Absence that can depend on the data now counts as such, which could widen the intervals of an overloaded cluster.

```sh
bin/cohash bench --nodes 8 --partitions 16 --lines 24000000 --rate 150000 --warm-up 25 --duration 10 --fault-seed 2 \
  --down-percent 0 --slow-percent 0 --load-interval 0 --checked-percent 1 --query-log queries.csv
```

| 444 queries a run | 0a9cc515, run 1 | 2 | 3 | e47ba438, run 1 | 2 | 3 |
|---|--:|--:|--:|--:|--:|--:|
| Useful, % | 56.3 | 29.5 | 84.7 | 53.8 | 62.6 | 100 |
| Exact, % | 39.6 | 10.6 | 76.6 | 37.2 | 46.6 | 100 |
| Refused or late | 0 | 0 | 0 | 0 | 0 | 0 |
| Coverage, % | 97.5 | 97.9 | 98.2 | 98.3 | 97.6 | None approximate |
| Half-width of approximate answers: first quartile, % | 3.9 | 19.8 | 1.0 | 3.8 | 2.6 | |
| The same: median, % | 752 | 957 | 752 | 892 | 790 | |
| CPU per query, ms | 807 | 655 | 755 | 810 | 776 | 604 |
| First load, s | 25.9 | 27.8 | 19.6 | 19.7 | 19.0 | 16.4 |
| Host wait, s | 16 | 546 | 1 | 161 | 35 | 0 |

No cost shows. The runs vary with the host far more than between the builds, so a small one would not show either.
In both builds, most approximate answers of an overloaded cluster are too wide to use.
An earlier series, on 40 million lines, had `--reference none` and so reported nothing but its loads: 43.6, 28.1 and 26.1 s against 31.3, 24.8 and 26.1 s.
