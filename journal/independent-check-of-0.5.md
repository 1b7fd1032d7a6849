# The independent check of release 0.5.0

## The problem

This round changed commits, repair, witnesses, privileges and intervals. The [last check](independent-check-of-0.4.md) injected one fault at a time.
After the last fix, a model that wrote none of the product recorded clients under overlapping faults, and judged the records. The commit was e9d0dc32.

## Design choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Overlapping faults | Three injectors kill, pause, cut off, wipe and restore single processes, often during a commit. A schedule adds outages of a zone and of all processes. Only one node's disk is lost at a time. | `checks local` alone, which waits for recovery after each fault |
| Down to 1% | Ever more nodes are killed, cut off or paused, until 50%, 20%, 5%, 1% and none of the partitions have a replica. One pair of nodes holds 2 of 200 partitions. | `cohash.sample_percent` alone, which leaves the aggregators running |
| The right answer | SQLite for 13 query templates on skewed tables; a NumPy model for each writer of up to 120,000 rows a statement; a ledger for racing writers | |
| This round's bugs | Resent swaps and migrations, also over HTTP; another role's batch id; a duplicate key before a rewrite; replaced functions; `random()` in `WITH` and `CASE`; private copies; masked versions; hidden rows; `NOLOGIN`; a dropped hash column | |
| P3 | A refusal or a delay of over 0.25 s counts if the coordinator and 1% of the partitions had no fault in the last 5 s, and had listened for 10 s. A wiped coordinator counts once it has a quorum. | |
| P2 | Equal intervals of one query count once. | Counting repeats: in a rehearsal, 6 misses of one outage counted as 18 of 240. |

The checker detected each of 15 violations that were planted in the second run's history. It and the load scripts extend those of the bug search, and are not in the repository.

## Runs

Each ran once, with three coordinators unless it has no faults. The machine was not idle: regression scripts ran on all cores for at most the first three minutes, before the first fault, and on the four spare cores afterward.
The first run is the [command of the last check](independent-check-of-0.4.md#two-hundred-nodes), with `--duration 150`. The others ran after it, beside each other.

| Run | Cores | Seconds | Faults (overlapping) | Exact / approximate answers | Commits | Violations |
|---|--:|--:|--:|--:|--:|---|
| `checks local`: 200 nodes, 4,000 partitions | 28 | 150 | 4 (0) | 237 / 98 | 55 | P3; see below |
| 138 nodes in 3 cells and 3 zones, 200 partitions, three outages down to 1% and then 0 | 20 | 320 | 59 (50) | 487 / 456 | 162 | None |
| 6 nodes in 3 zones; also full and slow disks, added and removed nodes, purges and the replication factor | 4 | 270 | 42 (30) | 503 / 210 | 268 | None |
| 4 nodes; racing writes and migrations, replayed in version order; P3 is not judged | 4 | 80 | 18 | 501 / 66 | 173 | None |
| 1,156 pairs of overlapping transactions on 2 nodes, against both serial orders | 4 | | 0 | | 588 pairs | None |
| The same, with every write on the nodes | 4 | | 0 | | 586 pairs | None |

No run had a wrong exact answer, a lost or repeated batch, a stale version, an unflagged group or a read without its privilege.
The second and third runs also had 167 and 330 requests of this round's kinds. Each restored a backup onto three nodes, and killed one of them 0.5 s after the start of the restore.

On 138 nodes, 96 answers came from exactly 1% of the partitions, and all 375 of their intervals covered. In all, 1,920 of 1,942 intervals covered, and on 6 nodes 847 of 852.
The lowest column on 138 nodes was a filtered sum with 21 of 23, which is too few to judge. That run excused 189 failed queries: 121 for a fault of their coordinator,
37 because no partition had a running replica, and 31 that had to be exact during other faults.

## Violations

| Where | Violation | Known issue in the README |
|---|---|---|
| 200 nodes | One of 382 responses was 0.33 s late: a `53000` for planning, under a deadline of 0.4 s. | Load on shared cores; planning |
| 200 nodes | Three of 250 queries got `53000` with at least 99% of the partitions healthy: one under 3 s, and two under 1 s. | Load on shared cores |
| 200 nodes | Under 0.2 and 0.4 s, 2 of 15 and 1 of 20 queries were answered, against 75%. The last check had 12 of 31 and 4 of 30, on 32 idle cores. | Load on shared cores |
| 200 nodes | The target of 99% exact with healthy replicas was missed, with 12 of 14. | Load on shared cores |
| Rehearsal at a4d68021 | `COMMIT` failed with `XX000` after a `TRUNCATE`, a large write and a concurrent `DROP`. Release 0.4.0 gave `40001`. | Fixed by 64f75f63; `drop_fails_staged_truncate` passes |
| Rehearsal at a4d68021 | A statement that read its transaction's staged write got no response for 100 s, after the only replica with that write restarted. Release 0.4.0 also hangs. | Open: `exchange_omits_holder_of_staged_write` |

No run on an idle machine was made, so those scripts' share in the P3 failures is unknown. Rehearsals also corrected the checker: it had counted starting and wiped coordinators as healthy too early, and had not reported hangs.

## Promises

The ids are those of the round's list of promises. A run covers the cases that its workload has, not every clause of a promise.

| Area | Checked | Not checked |
|---|---|---|
| The brief | P1 to P5, P7, P8, P10 | P6 and P9, which need 2,000 nodes; P11 and P12, which no client observes |
| Answers | ANS-1 to 7, 9, 10; INT-1 to 4, 10; DL-1, 2, 4 | ANS-8, 11 to 16; INT-5 to 9, 11 to 16; DL-3, 5 to 11; WAVE, PRUNE and SPILL |
| SQL | EXCH-6, 8, 11; ALTER-1, 2, 4, 7; SCHEMA-3; FUNC-1 | The other EXCH, ALTER, SCHEMA and FUNC; SQL, apart from the probes of `checks` |
| Writes | LOAD-1, 3 to 10; WRITE-1 to 3, 6 to 8 | LOAD-2, 11 to 15; WRITE-4, 5 |
| Faults | FAIL-1, 2, 4, 6, 7, 9, 10; WIT-1; ZONE-1 to 3; SYS-1; BAK-1, 3, 4 | FAIL-3, 5, 8, 11; WIT-2 to 7; ZONE-4 to 7; SYS-2 to 5; STO; BAK-2, 5, 6 |
| Access | SEC-3; PRIV-1, 3, 4, 8, 9, 11; API-3 | The other SEC, PRIV and API; UI, DBT, CLI, MON, SET and PERF |

A kill does not drop unsynced writes, so no run had a real power loss. None restored a majority of the coordinators, or destroyed every copy of a partition.
