# What the fixes of 0.5.0 cost

A model ran each command alternately on 0a9cc515 (0.4.0) and a later commit, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else.
Its host had other tenants. "Host wait" is how long the virtual CPUs waited for the host's, summed over the cores and the whole run.
The [changelog](../CHANGELOG.md) and each file in [bugs/](bugs) have the costs in availability, and [accuracy.md](../docs/accuracy.md) has the widths.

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
