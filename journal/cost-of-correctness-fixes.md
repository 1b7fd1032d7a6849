# What the correctness fixes cost

A model ran `bin/cohash bench --warm-up 30 --duration 75 --checked-percent 10` alternately on bb043029 and 2d657639, three times each,
on an otherwise idle virtual machine with 32 cores. Each run has 16 nodes, 4,000 partitions, 10 million lines and 402 queries. Later commits were not measured.

| Median (range) | bb043029 | 2d657639 |
|---|--:|--:|
| Useful answers, % | 100 (99.25 to 100) | 100 in each run |
| Refused, % | 0 (0 to 0.5) | 0 in each run |
| Latency p50, ms | 73 (73 to 128) | 73 (72 to 74) |
| Latency p99, ms | 574 (535 to 2,354) | 504 (490 to 513) |
| CPU of all processes per query, ms | 1,210 (1,205 to 1,713) | 1,369 (1,276 to 1,409) |
| Batch latency p50, ms | 1,659 (1,616 to 2,160) | 1,895 (1,739 to 1,931) |
| Broken promises | 0 | 0 |

The medians show 13% more CPU per query and 14% slower batches. Both lie inside the range of bb043029, whose first run was slow, and a run has only two or three batches.
Nearly all answers were exact, so the runs say nothing about intervals; [interval-widths.md](interval-widths.md) has those.
