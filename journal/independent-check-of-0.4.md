# The independent check of exchanges, large writes, grants and zones

## The problem

Since the [last check](independent-check.md), waves, exchanges, writes on the nodes, zones, schemas and privileges had been added, and no independent check had run on them.
Two programs also checked the same promises: `checks/` and `cohash verify`. A model that wrote none of the product extended the first, and removed the second.

## Design choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which rows did a large write read? | A ledger of four tables with one sequential writer, so the commit order decides it. Only pairs that commute or conflict run concurrently. | Large writes on the freight tables race with inserts, and have several legal outcomes. Pinning the version sends the rows through the coordinator, which is not the path to check. |
| Does a write read one version of tables that others write? | `CREATE TABLE AS` of a join of four freight tables. Its digest must equal that of some version between its start and its end. | Comparing all rows at each candidate version would enlarge the history by a table per statement. |
| A partition that is written twice | Two ledger tables have no primary key, and a digest is read after every round. | The final audit alone, since a later `DELETE` or `TRUNCATE` can hide the row |
| Two copies in different zones | The first fault destroys every disk of one zone, with its coordinator. | Trusting `cohash.partitions`, which is also checked, but says nothing of substitutes |
| The other replicas | The audit pauses one zone at a time. | Pausing each node takes 200 audits on 200 nodes. |

`test_judge.py` plants a violation for each new verdict. Its 53 tests took 202 s, and 108 s once they shared the oracle's results, on a shared machine.

## Runs

All ran on 6 cores of a shared machine, at load averages of 25 to 300, often two at a time. `X` stands for `--force-exchanges`, and `W` for `--force-node-writes`.

| Seed | Options | Seconds | Exact / approximate answers | Commits | Violations of the product |
|---|---|--:|--:|--:|---|
| 7 | X W, before the new workloads | 240 | 586 / 436 | 276 | One refusal of 752, at a deadline of 1 s, while two of six nodes were starting |
| 1 | X W `--zones` | 60 | 265 / 36 | 90 | None |
| 2 | X W `--zones --cut-links --bucket-rows 100` | 300 | 703 / 330 | 395 | None; the target of 99% exact was missed, with 97.3%, 6 to 10 s after a zone was reconnected |
| 55 | X W `--zones`, the fixture | 140 | 618 / 273 | 138 | None |
| 3 | X W `--zones --repair-faults` | 420 | 988 / 245 | 650 | Three queries failed with `58030`; see below |
| 4 | X W `--aim-at-commits --split-bytes 8` | 400 | 1,054 / 456 | 867 | None |
| 3 | X W `--zones --cut-links --nodes 84 --partitions 4000` | 170 | 167 / 18 | 48 | P3: 24 of 143 refused, 4 late by up to 1.1 s, and none of 10 answered under 1 s. One query and two writes got `54000`. |
| 5 | W, with more changes of columns | 170 | 416 / 112 | 179 | None |
| 6 | `--upgrade-from` bd0cb08 | 100 | 295 / 74 | 152 | None |
| 3 | X W `--zones --repair-faults`, after the fix | 360 | 842 / 201 | 547 | P3: 14 of 36 slow queries answered at 0.4 s, beside another run and the test suite |

No run had a wrong answer, a lost or repeated batch, a stale version, an unflagged group, a shortfall in coverage, or a read without its privilege.

The run of 84 nodes had 87 JVMs on those 6 cores, beside the test suite, so starvation is the likely cause of its P3 failures; it was not repeated on idle cores.
Its `54000` is the memory limit: an exchange reserves about 14 MB on each node, the heaps had 256 MiB, and every query used exchanges.
A trial with 200 nodes loaded the data and answered the 84 warm-up queries exactly. It was stopped when it reached 37 GiB, before any fault.

Before the new workloads, the runs at 07b601d5 had also violated only P3. Seeds 1 and 61 passed on 8 cores each. Seed 62, beside them, had 16 of 1,427 queries refused. With 200 nodes on 32 cores,
56 of 588 were refused and 7 late by up to 1.4 s, all in the 65 s in which 199 nodes started.

## One full disk failed every exchange that spilled there

A node that could not write a spill file failed the query with its own error, also in `best_effort` mode, although the manual promises exact answers while a disk is full. With default thresholds, a window over 600,000 rows
on four nodes repeated it in both modes.

The coordinator now treats that node as lost, and runs the exchanges without it. Converting the error to a connection failure on the node would have been shorter, but a query that is too large for every disk would then
run again until its deadline, and lose its `53100`. So the reruns end at the fourth such node, or at the second failure of one. A producer's error names no node, so the coordinator first renews the leases, which the failed node refuses.
After the fix that window is exact with one full disk. With four, it fails in `exact` mode and is bounded in `best_effort` mode. `ShuffleSimulationTest` has the case.

Large writes were also tried with a node on a full tmpfs, and succeeded.

## Mistakes in the check itself

- It resent an upsert with its rows in another order, and reported the `23505`. After `ADD COLUMN`, that statement keeps the new column, so it reads the table and is compared by its text, as the manual says.
- It reported the refusal of a sample over a view that hides rows as a failure of a zone's failover. Such a query must be exact.
- Two probes were outdated: a `DELETE` after a referencing write is now supported, and a group seen in a 1% sample may be `uncertain`.

## Remaining work

1. Run the check with 200 nodes on idle cores.
2. Make exchanges spill in the check by their size. At present they spill only when concurrent queries fill the pool.
3. Check the privileges and views of a restored backup, and inject faults into a restore.
4. Change the replication factor and the coordinators during a run, and inject two faults at a time.

## Two hundred nodes

```sh
python3 -B checks local --directory NEW_DIRECTORY --nodes 200 --partitions 4000 --zones --cut-links \
  --force-exchanges --force-node-writes --seed 3 --duration 300 --query-rate 2 --batch-rate 0.3
```

One run of d988c977, on 32 cores that ran nothing else, had 453 exact answers, 195 approximate ones and 156 commits. No answer was wrong, and no batch was lost or repeated. Recovery, backup and restore passed. These checks failed, and are open:

| Check | Failure |
|---|---|
| P3 | One of 729 responses was 0.37 s late. Two of 454 queries were refused under a deadline of 1 s. Under 0.2 and 0.4 s, 12 of 31 and 4 of 30 were answered, against 75%. |
| Zone loss | Five batches waited for the zone. |
| Schema and grants | One of 546 steps got `42501` for a schema whose `USAGE` had been granted. A coordinator was cut off then, and the step took 7.7 s, so it probably reached that one; the history does not say. |
| 99% exact with a healthy replica | 97.4% of 116 |
