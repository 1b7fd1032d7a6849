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
| P2 | One draw per sampled answer, and one per template and outage; a Chernoff-Hoeffding test at 0.1% | Counting intervals: the rows of an answer, and the answers of an outage, miss together, so a binomial test over them raises false alarms. Zero-width intervals are left out, since they are a quarter of all and would inflate the rate. |
| Deletes | By key, each row at most once and only after its insertion was acknowledged | A predicate delete that races with an insert has two legal outcomes, so the oracle would have to guess which rows it read. |

The recorder and the judge are separate, so a history can be judged again with a corrected timeline. Judging 1,545
queries and 291 commits takes 13 s of CPU; each core replays all batches and evaluates its share of the queries.

`test_judge.py` doctors a recorded history in 22 ways, from an error of one cent to an acknowledgement by one node, and
expects the matching promise to fail. Its fixture was recorded with pauses only, and had no violation.

@findings

## Mistakes in the check itself

- The first timeline ended a restart when `cluster start-process` returned, which is before the process listens: 1,294
  refused connections of loads were reported as violations. Waiting for `cluster wait` left 9 and 20, because that command
  waits for replicas and not for coordinators. The driver now also waits for `/health/ready`. No limit was changed.
- A probe expected exact mode to override `cohash.sample_percent`. The contract allows `53000` too.

## What it cannot show

- **Power loss, locally.** SIGKILL keeps the page cache, so only real machines test fsync. The local driver also has no
  network partition, slow disk, clock skew, file corruption or change of membership.
- **Two copies of each batch.** It sees that batches survive the wipes that occur, and that none is acknowledged while one
  node runs. It does not look at disks, and the final audit reads only one replica of each partition.
- **Which partitions an approximate answer used.** One that is counted twice shows only in per-customer rows or as bias.
- **Small shortfalls in coverage.** A run has about 30 sampled draws per query, which detects a coverage of about 70%, and
  about 400 in all, which detects 88%. Under faults it has one draw per outage. `bench coverage` is the precise tool.
- **Partitions that were slow for a reason outside the timeline.** On one machine, JVMs that start take the CPU from the
  healthy ones. The judge reports the resulting refusals as violations; excusing them would hide real ones.
- **The placement and the commit order** are the server's statements, checked only for consistency with everything else.
- **Scale.** The data has about 100,000 rows, and batches have under 400. Every batch has an id, and no DDL runs under faults.
