# An independent check of the promises

## The problem

`bin/cohash verify` was written with the system, and shares its driver and its assumptions. Two gaps were known. It
judged P3 from the counts in the server's own refusal, so 21 needless refusals on real machines passed it; and its data
had no split key. `checks/` was written by a model that read only the requirements and the manual, and none of the
product's source or of `verify`. It read the names of tests to cite them, and the changes to fault tests to review them.

## Design choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Client | 200 lines of the PostgreSQL protocol, SCRAM and HTTP on the standard library | A driver hides when the request left, retries by itself, and cannot disconnect between sending COMMIT and reading its response. Test machines may have no package index. |
| Oracle | SQLite, in Python's standard library, running the same SQL text | A model in Python needs a second implementation of each query. DuckDB is the oracle of the other tests, so its faults would be shared. |
| Commit order | The versions that `cohash.batches` lists at the end, on every coordinator | Searching for a linearization. A false version is detected anyway: exact answers then differ from the oracle, or contradict the real-time order. |
| P3 | Two bounds from the timeline and the placement: partitions certainly healthy, and partitions possibly running | The server's counts. The lower bound makes a refusal a violation; the upper bound catches an answer that counts a dead partition. |
| P2 | For each column, one draw per sample and one per outage; a Chernoff-Hoeffding test at 0.1% | Counting intervals: the rows of an answer, and the answers of an outage, miss together, so a binomial test over them raises false alarms. Zero-width intervals are left out, since they are a quarter of all and would inflate the rate. |
| Deletes | By key, each row at most once and only after its insertion was acknowledged | A predicate delete that races with an insert has two legal outcomes, so the oracle would have to guess which rows it read. |

The recorder and the judge are separate, so a history can be judged again with a corrected timeline. Judging 5,027
queries and 644 commits takes 47 s of CPU; each core replays all batches and evaluates its share of the queries.

`test_judge.py` doctors a recorded history in 22 ways, from an error of one cent to an acknowledgement by one node, and
expects the matching promise to fail. Its fixture was recorded with pauses only, and had no violation.

## Findings

Up to the release `bd0cb08`, no run had a wrong exact answer, a wrong proven value, a stale version, a lost or repeated batch, an unflagged group or a
shortfall in coverage. A key was split during the faults in every run. Every finding concerns P3.

| Finding | Seen | Fix |
|---|---|---|
| **An answer labeled `0 of 400 partitions` was returned.** Each of a query's two fragments had passed the 1% check on its own sample, and the label stated their intersection. | 3 of 14,160 answers on real machines, directly after restarts; once locally | `7333567`: the label states the smallest fragment's count |
| Admission refused queries as overloaded without trying, up to a minute after a restart. | Seed 1 | `8c61314` |
| A query of several rounds was refused after 1.1 to 1.3 s of its 3 s, because its first round lacked 1% at that round's own deadline. | Seed 3, and on real machines | `7ecb09e` |
| Partitions had responded, but the coordinator refused because the final plan would end after the deadline. | Seeds 1, 2, 3, 6 and 8 | Partly: `379f260` finishes a cheap final plan, even if late |
| A coordinator without a quorum rejected a pinned version that others had committed with `22023`, as if it were invalid. | 16 queries in 3 runs on real machines | `48520fd`: the retryable `57P03` |
| Ten batches committed at once when the quorum returned. For 4 s, queries of the latest version were refused with `200 late`, while pinned ones were exact in 0.2 s: the nodes were syncing each batch before serving it. | Seed 7 | `6703224` serves a version before syncing it; it did not recur with that seed. Two slow replicas remain a documented limit |
| Planning ignored the deadline: a join of 180 tables responded after 2 s under a deadline of 200 ms. | The probe | `d044925` |

The `0 of 400` label and the `22023` needed conditions that `verify` lacked then: split keys under faults, and pinned queries across a
network partition.

### Every run

The local runs had two cores for all processes, 480 s, 3 queries a second, and 4 nodes with 200 partitions (seed 1: 6 with
400). The others had 40 nodes on 20 machines, 600 s, 8 queries a second and 14 faults. Refused connections that the
driver's own timeline caused (see below) are left out. Seed 1's other figures include that timeline's short restarts.

| Seed | Commit | Answers | Commits | Late | Needless errors | Answers under 1% |
|---|---|--:|--:|--:|--:|--:|
| 1 | `7d1c222` | 1,091 | 291 | 20 | 25 | 0 |
| 2 | `2700bee` | 1,251 | 246 | 2 | 5 | 0 |
| 3 | `2700bee` | 1,225 | 243 | 2 | 7 | 0 |
| 4 | `2aee804` | 1,226 | 250 | 2 | 3 | 0 |
| 5 | `b2c14bd` | 1,222 | 242 | 0 | 1 | 1 |
| 6 | `410bbdb` | 1,250 | 278 | 0 | 7 | 0 |
| 7 | `722352e` | 1,161 | 248 | 23 | 13 | 0 |
| 8 | `9625bb6` | 1,333 | 284 | 0 | 3 | 0 |
| 7 again | `6703224` | 1,249 | 254 | 3 | 2 | 0 |
| 11, machines | `9ab2e07` | 4,707 | 644 | 0 | 6 | 0 |
| 12, machines | `9ab2e07` | 4,751 | 617 | 0 | 6 | 2 |
| 13, machines | `9ab2e07` | 4,702 | 640 | 0 | 4 | 1 |
| 14, machines | `50b8942` | 4,694 | 610 | 0 | 0 | 0 |
| 15, machines | `908204c` | 4,737 | 674 | 0 | 0 | 0 |
| 16, machines | `86af035` | 4,640 | 585 | 0 | 0 | 0 |

Runs 14 to 16 added a fault: a machine was destroyed directly after its partner had been paused for 14 s.

No local run under the full set of faults passed P3. From seed 2 on, each violation that was examined fell in a restart or the
15 s after it, when cold JVMs shared the two cores with the healthy processes. Starvation is the likely cause but was not isolated;
the runs on real machines had no late response and no needless `53000`. The 23 late responses of seed 7 followed a restart of
everything; a new warm-up of the load path was suspected, without a measurement, and throttled in `7740542`.

### Changed fault tests

`b57fdb2` lowered the limit of `startsNoPartitionThatWouldBeCutOff` from 1,000 to 900 partitions, and changed the workload of
`answersAreExactAsSoonAsSlowNodesRecover`. With the old limit the first test failed, at 992. `379f260` fixed the system and
restored both. The other changes to fault tests up to `6703224` add cases, or read as equally strict.

## Extensions for storage format 2

The check's first wrong exact answer came after the release: [retained-replicas.md](retained-replicas.md). The model that traced it also wrote
these extensions. It had read the source, but had written none of the features.

| Feature | How it is checked | Tried first |
|---|---|---|
| Moved rows, `UPDATE` | Shipments change their shipper by `UPDATE` and by upsert. A move races with a write or deletion of its parcels, a second move, and the deletion of its row or its new parent. | |
| Partly read partitions | Two templates have a predicate that is always true and costs up to 216,000 comparisons a row, under a deadline of 400 ms: 116 of 2,475 answers were partial. One groups by root key, so the groups that it sees measure `_percent_included` from outside. | Deadlines of 50 and 100 ms for ordinary queries: 5 partial answers of 2,271, since most time is fixed cost. The predicate inside a `CASE`: most queries were refused. |
| Conversion | The old release loads the data, and each node is killed after it first writes a file. The tables must keep cascading without the clause. | |
| Backups | One every 15 s under the faults. Two are restored, and compared with the oracle at their versions. | |
| Steps of a commit | The injector watches a node's directory for the file of each step, and then signals. | |

A signal follows its file by some milliseconds, and a small batch takes little longer for a step, so a fault may hit the next one.
The share of exact hits was not measured.

Three runs of 8 to 10 minutes had no wrong answer among 4,889 exact ones, no lost or repeated batch, and no wrong restore. P3 was violated 8 times, on
an overloaded machine. Two of those refusals have a cause in the code: a sample of one partition was planned on a node that had just restarted, and
`TreeDispatch.coverShortfall` replaces the late partitions of a full sample only once another has been included.

## The check of release 0.2.0

Another model, which had written none of the product, reviewed `checks/` and repeated it. No template had a broadcast join, a window or
a percentile, and no grouping was large enough for a range merge, so it added three templates and `--split-bytes`. It also wrote the
two fixes below, which nobody else reviewed.

The real machines had two cores each: 3 coordinators, 6 nodes with 24 partitions in bucket order, and a client that sent 5 queries and 3 batches
a second. The *mixed* schedule of 450 s has 11 faults: a pause of one node and of five, a kill of five, three network partitions (one
of them one-way, one between nodes only), a wiped coordinator, a node wiped while its partner is down, and three power losses. Before each power loss,
every node was stopped when it began to stage a batch, had staged it, or began to apply it; all 18 stops followed their file.
The *aimed* local runs have 4 nodes, 16 partitions and every option of the manual. The local machine was shared, and idle only in the last run.

| Run | Commit | Exact / approximate answers | Commits | Late | Needless refusals |
|---|---|--:|--:|--:|--:|
| Machines, 8 power losses, 420 s | about `1a7b6b12` | 1,539 / 638 | 1,358 | 0 of 1,892 | 0 of 1,313 |
| Machines, mixed, forced range merges, seed 31 | `970912da` | 1,547 / 870 | 1,376 | 0 of 2,358 | 5 of 1,453 |
| Local, aimed, 420 s, seed 3 | `970912da` | 1,253 / 765 | 760 | 1 of 1,699 | 3 of 1,252 |
| Machines, mixed, forced range merges, seed 31 | `fb889bca` | 1,512 / 901 | 1,351 | 0 of 2,362 | 1 of 1,445 |
| Local, aimed, 420 s, seed 3 | `fb889bca` | 1,242 / 787 | 808 | 2 of 2,285 | 26 of 1,665 |
| Local, default options, 540 s, seed 1 | `fb889bca` | 1,906 / 1,451 | 593 | 1 of 3,727 | 8 of 2,613 |
| The same on an idle machine, but only 300 s | `e6c2deb8` | 1,166 / 875 | 322 | 1 of 2,090 | 0 of 1,404 |

**Only the first run passed.** No run violated anything but P3. The last refusal on real machines had a deadline of 1 s, 5 s after five nodes restarted.

The two local runs of `fb889bca` overlapped with each other, a benchmark and the test suite, at load averages up to 159 on 32 cores with 35% steal time. That was a mistake.
The judge lists five refusals of each; those had all partitions healthy, and came while the benchmark ran. The others were not examined. The aimed run also failed the
planning probe (1.13 s of 0.7 s), and was 98.0% exact under failover. Starvation is the likely cause: the shorter idle run had no needless refusal, and passed both.
It still failed, with one error after 0.67 s under a deadline of 0.4 s, so starvation does not explain every late response.
The benchmark, `bin/cohash bench --nodes 16 --lines 2000000 --duration 90`, had 7% useful answers and 69% refusals, with no wrong answer.
Repeated at a load average of 22 to 25, it had 96.8% useful and 92.8% exact answers, 3 refusals of 469 queries, and 1.09 executions per partition.

| Violation of P3 | Cause | Fix |
|---|---|---|
| `0 of 400 partitions (400 late)` while five of six nodes restarted, on `40f24ab` | The survivor's last summary called the others down, while they already answered the coordinator. It was therefore taken for cut off, and cold nodes became the aggregators. One that answers its polls was never replaced. The history has no aggregator names, so this is inferred from `MassRestartTest`, which reproduces both. | `379b7726`: recently recovered nodes do not dispute a summary, and at half time they are replaced as aggregators |
| `3 of 400 (1 late)` and `0 of 16 (1 late)`, under `cohash.sample_percent` | A late partition was replaced once, by one on a random node, which was usually cold too. In the simulation 20 and 16 of 20 such queries were refused. | `379b7726`: replacements come from the other nodes first; 0 of 400 each |
| The same request of seed 3 took 0.82 s under a deadline of 0.4 s, in two runs | It used HTTP, as did 12 of the 19 responses of those runs that were 0.1 to 0.6 s late. The HTTP deadline started only after the password was hashed and the body parsed. How much of the 0.42 s that took was not measured. | Partly. `16dc9989` starts it at the request's arrival. That request was still late on `fb889bca`, and its deadline expired before it was planned: nothing interrupts authentication. |
| `the result could not be completed within the deadline`, with forced range merges | Those examined came 0 to 10 s after nodes had restarted. Their rounds had enough partitions. Probably a cold holder merges too slowly, and giving it up takes half of the remaining time and a second merge. | **None** |

A wrong guess about the last: that a cold node should not own a range. Choosing only the survivor made a simulated query fail that had
succeeded, probably because one owner is one reporter, and giving up a holder takes two. Accepting one reporter for a recovered holder repaired that, but no simulation
showed a gain over the original code, so neither change was committed.

## Runs of `cohash verify` before the release `bd0cb08`

On three cores of a shared AMD EPYC machine, runs of 240 to 300 s:

| Options | Commits | Exact / other answers | Result |
|---|---:|---:|---|
| `--seed 3 --nodes 4 --faults pause_nodes,pause_coordinators,rebuild_node,fill_node_disks,wipe_node,replace_node` | 484 | 2,534 / 1,790 | Passed |
| `--seed 4 --nodes 5 --replication-factor 3` | 650 | 3,110 / 1,941 | Passed |
| `--seed 5 --nodes 4 --faults kill_nodes,pause_nodes,restore_node,rebuild_node,fill_node_disks,corrupt_node,replace_dead_node` | 574 | 3,084 / 1,969 | Passed |
| `--seed 6` (four cores) | 584 | 2,771 / 1,885 | Passed |

The [check of release 0.4.0](independent-check-of-0.4.md) has its own entry, and closes several of the gaps below.

## Mistakes in the check itself

- The first timeline ended a restart when `cluster start-process` returned, which is before the process listens: 1,294
  refused connections of loads were reported as violations. Waiting for `cluster wait` left 9 and 20, because that command
  waits for replicas and not for coordinators. The driver now also waits for `/health/ready`. No limit was changed.
- Coverage was first pooled over a query's columns, where one bad column could hide; and samples during an outage counted as
  independent draws. Neither had changed a verdict.
- A probe expected exact mode to override `cohash.sample_percent`. The contract allows `53000` too.

## What it cannot show

- **Power loss, locally.** SIGKILL keeps the page cache, so only real machines test fsync. The local driver also has no
  one-way partition, slow disk, clock skew, file corruption or change of membership.
- **Two copies of each batch.** It sees that batches survive the wipes that occur, and that none is acknowledged while one
  node runs. It does not look at disks, and the final audit reads only one replica of each partition.
- **Which partitions an approximate answer used.** One that is counted twice shows only in per-customer rows or as bias.
- **Small shortfalls in coverage.** A local run has about 25 sampled draws per column, which detects a coverage of about 65%, and
  about 400 in all, which detects about 87%. Under faults it has one draw per outage. `bench coverage` is the precise tool.
- **Partitions that were slow for a reason outside the timeline.** On one machine, JVMs that start take the CPU from the
  healthy ones. The judge reports the resulting refusals as violations; excusing them would hide real ones.
- **Queries to a coordinator that is failing or recovering.** Their errors and latency are excused, an eighth of all queries on
  real machines; their answers are still checked. Refusals in the 20 s after a coordinator resumes need a smaller `--recovery-time`.
- **The placement and the commit order** are the server's statements, checked only for consistency with everything else.
- **Scale.** The data has about 100,000 rows, and batches have under 400. Every batch has an id, and no DDL runs under faults.
