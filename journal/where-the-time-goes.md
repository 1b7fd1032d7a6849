# Where the time goes in the peak scenario

**This is not the full size.** It is 200 nodes and 4 million lines on one machine, where the users have 2,000 nodes and 600 billion.
It shows the fixed costs of a query, and nothing about long scans or a network. [The slice](full-depth-slice.md) has the scans.

| | Typical (median) | Slowest 1% |
|---|--:|--:|
| **A query** | 348 ms | 1,913 ms |
| The limit: 4 million lines at [2.7 ns](cost-per-line.md) on 32 cores, with no cost for messages | 0.3 ms | |
| The same for the CPU time that a query takes today, 3,064 ms | 96 ms | |
| **Delivery of a round,** from the first node that has it: to half of the nodes | 19 ms | 169 ms |
| To 90% | 49 ms | 402 ms |
| To the last | 79 ms | 937 ms |
| The long tail | 22 ms | 479 ms |
| **Execution of a round,** from the same instant: half of the nodes have finished | 59 ms | 324 ms |
| 90% | 90 ms | 660 ms |
| The last | 125 ms | 1,420 ms |
| The long tail | 28 ms | 1,090 ms |
| **Time of the first 90% of the nodes:** waiting for the round's request | 47% | |
| Executing, including the wait for the machine's scheduler | 43% | |
| Waiting for the node's scheduler, its event loop or a merge | 10% | |
| **The machine's cores:** computing | 55% | |
| In the kernel, which includes sending | 5% | |
| Waiting for the disk | 0.1% | |
| Taken by the host; idle | 6%; 35% | |
| **Why a round's last node was last:** its request came late | 42% of rounds | |
| It waited for its scheduler, its event loop or a merge | 34% | |
| It executed for long | 24% | |

Each row is a percentile of its own, so rows do not add up. A query has 1.3 such rounds on average. Planning, the aggregators' merges and the final plan were not timed; they are in the first row only.

- **The nodes mostly wait for cores.** Query threads ran for 415 s, and were runnable without a core for 2,291 s. For the event loops it was 201 and 1,166 s.
  A round wakes 200 processes at once on 32 cores, so this happens although a third of the time is idle.
- **The CPU goes to fixed costs.** A node scans about 20,000 lines in a round. Of the servers' CPU time, the nodes' query threads took 47%, their event loops 23% and their compilers 14%.
- **The tail is spread.** 133 nodes were last at least once, and none in more than 6% of the rounds. In the median, the last node had as many partitions as the others.
  The run's faults (slow replicas and a failed node) were not told apart from other late requests.

A query takes about 1,000 times the limit. At this size, the fixed cost of each node stands in the way; nodes with their own cores would pay it side by side.

## Method

```sh
bin/cohash bench --nodes 200 --lines 4000000 --warm-up 60 --duration 60 --fault-seed 2 --directory DIRECTORY --query-log queries.csv
```

One run of e47ba438, on an otherwise idle 32-core AMD EPYC virtual machine. All 361 queries were useful, 82% were exact, and none was refused or late.

The build had one added log line in `LocalTask.finishSubtask`, with the task's id, its start and end by the machine's clock, and `Job.usedNanos`.
The table counts the 504 rounds in which at least 50 nodes finished, and only those nodes. A last node counts as late if its start exceeded the median by more than its duration did.
The shares of the cores are from `/proc/stat`, and those of threads from `/proc/PID/task/*/schedstat`, over 46 s of the measurement. Threads that ended in that time are missing, about 9% of the CPU time.
