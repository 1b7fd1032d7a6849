# From 200 nodes on one machine to 2,000 on 200

## Method

Ten node processes ran on each virtual machine, with mutual TLS and 500,000 lines per node. The machines' network is
tunneled: the round trip is at least 2 ms, a connection carried 51 to 87 MB/s, and the tunnels use the machines' own vCPUs. A vCPU
was about half as fast as one of the development machine, and the machines' speeds differ.

DuckDB cannot check thousands of answers over a billion lines, so `bench --reference cluster` asks the cluster again
after the run, exactly and at each answer's version. That finds a partition counted twice, a wrong label or a wrong
interval, but not a bug that all executions share. A DuckDB check of 48 answers at a billion lines was attempted, and
failed when its temporary files filled the client's disk.

## The runs

The peak scenario, in order. "Healthy" is the queries for which every partition had a replica that no fault touched.

| Nodes | vCPUs per machine | Build | Queries | Useful | p50 / p99, ms | Healthy: exact, p99 | What it showed |
|---:|---:|---|---:|---:|---|---|---|
| 250 | 2 | `125d35a` | | | about 2,200 | | A quarter of the queries failed, and the rest had samples of 3 to 12%. C2 took half of each machine. |
| 250 | 2 | `894398e` | | | about 2,300 | | Still saturated. The run was stopped. |
| 250 | 3 | `3a260a8` | 643 | 97.2% | 321 / 2,484 | 95.5%, 2,484 | Admission sampled 4.5% of the queries at half of capacity. |
| 1,000 | 3 | `c4be84d` | 643 | 97.5% | 501 / 2,834 | 94.0%, 2,799 | The same, and three final plans overran the deadline. |
| 250 | 4 | `0553608` | 1,006 | 100% | 104 / 1,328 | 100%, 1,328 | Default C2 thresholds, and 150 s of warm-up. |
| 2,000 | 4 | `410bbdb` | 1,020 | 99.90% | 225 / 2,344 | 99.5%, 2,069 | One `median_line` was refused. |
| 2,000 | 4 | `410bbdb` | 1,027 | 99.51% | 225 / 2,609 | 99.1%, 2,706 | Five `product_revenue` were late. |
| 2,000 | 4 | and `7a57ce6` | 1,042 | 99.81% | 262 / 2,226 | 99.6%, 2,062 | Two `median_line` were refused, within 2.5 minutes of restarting the coordinators. |
| 2,000 | 4 | and `1faa14e` | 887 | 99.89% | 252 / 1,837 | 100%, 1,703 | One `product_revenue` was late. |

The last two rows changed only the coordinators. Each row has its own fault seed and JIT state, so no pair isolates one change.

## Bottlenecks, in the order met

1. **Results with 100,000 groups**, and all aggregators on two hosts: [large-results.md](large-results.md).
2. **JIT compilation.** Ten JVMs on 2 vCPUs each compile the same code. Three settings ran side by side on different
   machines of one cluster. After three minutes, in cores per machine:

   | Setting | Query threads | Event loop | C2 |
   |---|---:|---:|---:|
   | C1 only | 0.64 to 0.70 | 0.13 | 0 |
   | C2 with high thresholds | 0.44 to 0.50 | 0.18 | 0.24 to 0.31 |
   | Default C2 and the Vector API | 0.39 | 0.14 | 0.83 to 0.88 |

   **A wrong guess** was that compiler threads at a low priority would use only idle time. The thread that warms the
   Vector API kernels then spun at 0.9 cores for minutes, waiting for the compiler that it starved; it now has a CPU budget.
   The final runs used default C2 without the Vector API. The launcher's own setting for shared cores came later, and has not
   run on these machines.
3. **Too few cores.** With 2 vCPUs the cluster saturated at 3.3 queries a second while it still compiled, and with 3 at about 10.
   With 4, a machine was a quarter busy at the peak rate. That slack is what absorbs three large queries in a row.
4. **Admission read merging as node work**, and a minimum sample on three nodes failed when one of them was slow:
   [admission.md](admission.md).
5. **The coordinator's merge** began only after the round: [large-results.md](large-results.md#the-coordinators-merge).
6. **One node of 250 did not start.** `bin/cohash` read JVM options from a helper's standard output, where the JVM had also
   written a warning.
7. **The report took minutes.** Guava's quickselect is quadratic on the 94,000 equal widths of an exact answer.

Nothing in registration, placement or Raft broke at 2,000 nodes: the cluster was ready 26 s after its processes were launched,
and 7 s after all five coordinators were killed and restarted. [metadata.md](metadata.md) has the changes made beforehand.

## Misses

**Healthy p99 is 1.7 to 2.7 s, against 1 s.** Three of the 36 queries have 20,000 to 350,000 groups, and each is 2.8% of the mix,
so they are the p99. Over the exact answers of the other 33, p99 was 756 ms. `product_revenue` takes 1.15 s on the idle cluster.
Its floor on this network, estimated from the row counts, is about 0.65 s of transfers alone: 11 MB into each aggregator, 125 MB into the coordinator, and 94,000
rows to the client. Only a reduce-scatter inside the cell, or a faster network, changes that.

**The median at 2,000 nodes is 2.3 times that at 250, against 1.5.** On the idle cluster the sum over the 36 queries was 1.5 times
(7,193 and 4,716 ms, one pass each). The coordinator is not the cause: it used 0.2 cores. A query waits for the slowest of 200
machines instead of 25, and meets 16 slow replicas instead of 2, so nearly every query needs a hedge. These two explanations
were not separated. Hedging a running partition on a slow machine was not tried.

**P3 is not absolute.** Of the 3,976 peak queries at 2,000 nodes, three were refused because the final plan overran, and six were late
by up to 0.48 s, counted when the client had read all 94,000 rows. One more refusal came 7 s into the run with lost machines, on
a coordinator that had started 70 s before and already had both merge changes. Its warm-up does not compile the estimation
of 350,000 distinct values; that is the likely cause, and it is not fixed.

**With half of the partitions gone, the median was 2.3 s**, the round's whole timeout, although with 5% left it was 0.7 s.
A later simulation of 400 nodes found a likely cause. A coordinator distrusted an aggregator that saw most of its cell as down, and so went through
all survivors, each of which waited a third of the round for every lost node. With half of the nodes cut off, the median of 25 queries over 20 s was 810 ms; with 95%
there were few survivors to try, and it was 60 ms. Real replacements also have no connections and no compiled code. The coordinator now
checks the report by its own pings, and both medians are 60 ms (`LostMachinesTest`).

**Replicated tables load slowly.** One coordinator sends them to every node: 8 s at 250 nodes and 46 s at 2,000, for 100,000
products, on cold JVMs. Now one node in 14 gets the bytes, and the others copy its staged deltas before they acknowledge, so a commit means what it did.
On 48 processes of one busy machine, the coordinator wrote 28 MB instead of 190 for 100,000 rows, but the batch took 2.3 to 2.7 s instead of 1.1 to 1.2 s. Relays are therefore used only from
128 MiB over all nodes.

**Loads wait for a pair.** Two of the 35 batches took 43 and 47 s, about the length of a pause, while queries lacked partitions. Presumably both
nodes of a pair were down, which [placement.md](placement.md) predicts for 9% of the time. The others took 1.2 to 7.4 s; that was not profiled.
