# One runtime for queries, shuffles and writes

A model designed and built this. The manual is [dispatch.md](../docs/internals/dispatch.md#writes).

## Problem
Large writes had a second runtime. `WriteJobs`, `WriteJobClient`, `WriteJobService`, `WriteJob`, `WriteAdmission` and `WriterScheduler` had 1,393 lines that assigned replicas, polled, hedged,
admitted, scheduled and retried. They blocked on real threads, so no simulation ran them, and seven regression scripts show bugs that the query tree had already solved. Bulk loads and exports would each have added another.
Queries had four retry loops of their own, none in their state machine.

## Target
A *job* is a tree of stages with one sink: the client, an exchange, a table or a file.

| Concern | Owner | State |
|---|---|---|
| Admission, deadline, retries | `ScheduledQuery` and `Retries`, in `WaveScheduler`. A job implements `WaveRunner`, and names a `RetryCause` instead of looping. | Queries and writes. Three loops remain outside, see below. |
| Replicas, failover, hedges, counting each partition once | `TreeDispatch`, `CellAggregation`, `DisjointResults` | All |
| Cores and memory of a node | `CoreScheduler`, one `Job` and one account per task | All |
| Output with side effects | A sink returns a receipt in place of rows (`rpc.Receipts`). Its output counts exactly if the tree accepts the receipt. | Exchange and table |
| Time | The event loop's clock; `FragmentRunner.getTimeNanos` in `execution`. `ArchitectureTest` enforces it. | `execution` still blocks on threads, so the simulation replaces it by `SimulatedWaves`. |

A write goes `NodeWriter` → `WriteRun` → `QueryDispatcher.submitWrite` → `WriteWaves` → `WriteRound` → the tree → `WriteService` → `TableWriter`.

## Choices for writes
The tree may run a partition twice at any time, without the coordinator's knowledge. But a staging id and a partition must name one sequence of bytes.

| Option | Assessment |
|---|---|
| Keep the job protocol, and only run its workers under `CoreScheduler` | Deletes 270 lines, and leaves two failure policies. Not built. |
| One staging id per replica position | A node that restarts, or drops a result, repeats a partition under the same id. Any balancing also makes the commit copy all deltas. Not built. |
| **A writer asks the coordinator before its first delta of a partition** | One round trip per partition with rows. The nth request for a partition gets the nth id, as the nth attempt did. |

| Choice | Reason |
|---|---|
| A step is a whole partition | The deltas of a partition are one sequence from one writer. |
| A write counts on a peer until it is down, and hedges only stalled partitions, on idle replicas, without a budget | With the timeouts of queries, the simulation repeated partitions after an aggregator's pause of 3 s. One duplicate that wins makes the commit copy everything. A budget could run out, and no deadline of seconds ends that wait. |
| After its first sample, a write is `BACKGROUND` on the node | As an exact query it would precede every aggregate that has its useful share, until its role had overdrawn by 1 s of all cores. |
| The coordinator fetches returned rows, after an offer | Pushes by 2,000 nodes would exhaust its heap. A credit needs a lease; a fetch does not. |
| A node's lack of memory defers its partitions until the others have ended, and then fails the round | It reuses the retries of queries. At first it failed the round at once, as for a query, so one revocation on any node discarded the running partitions of all. |
| Private versions use one tree per replica position | Direct polls of 2,000 nodes would each visit all attempts. Replicated tables are no step, so every writer applies their deltas first. A node without any partition is skipped, and refuses tasks that need them. |
| No new types in `common.stage` | Nothing would read them yet. A shuffle plans each stage from the row counts of the one before, and the inputs of a write are whole queries, which may shuffle. The sinks are `Fragment.sink` and `Task.write`. |

## Measurements
Three nodes and a coordinator with 1 GiB heaps shared three cores of a busy machine. The table has CPU seconds of all processes for three runs after a first, on 3 million rows.
The builds ran one after the other, and the new one has other changes too.

| Statement | Partitions | 0.5.0 | On the tree |
|---|--:|---|---|
| Colocated `CREATE TABLE AS` | 600 | 3.2, 3.0, 3.0 | 3.7, 3.5, 3.1 |
| | 6 | 1.5, 2.7, 1.8 | 1.8, 4.2, 2.1 |
| A third of the rows, redistributed | 600 | 6.1, 6.0, 5.1 | 5.8, 5.8, 4.7 |
| | 6 | 1.4, 2.7, 1.4 | 1.6, 2.7, 1.9 |
| `UPDATE` of a tenth, and a query of it | 600 | 6.0, 4.4, 3.1 | 5.9, 4.6, 6.4 |
| | 6 | 4.3, 2.3, 1.4 | 5.3, 2.8, 1.9 |

The processes were still compiling, so these show no gain and possibly a cost of a fifth.

### Thresholds of the queue
Three commits removed four thresholds: a second maximum age, the expiry of an overload, the event loop's delay, and a second limit on the latency of first waves.
A fourth change gave every first wave its margin, instead of reading exactly 1% from one node in a backlog. With all four, `WaveSimulationTest`, `OverloadTest` and `AdmissionFaultTest` pass.

The table has the queries without an answer in time, in five bursts of 300 on a new cluster: 4 nodes, 800 partitions, 2 million rows and three query shapes, on 3 cores that other work shared (load average 100 to 160 on 32 cores). The builds alternated.

| Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 66, 0, 0, 0, 0 | 115, 0, 0, 0, 0 | 70, 87, 0, 0, 0 |
| Without the four thresholds | 98, 164, 110, 0, 0 | 38, 0, 0, 0, 0 | 44, 10, 0, 0, 0 |
| Also always with the margin (rejected) | 267, 119, 229, 142, 0 | 129, 5, 16, 0, 0 | 84, 0, 0, 0, 0 |

The noise exceeds the difference between the first two rows. The margin was worse than the second row in every run, so first waves must get cheaper before that mode can go. The simulation did not show this.

`dispatch` and `execution` had 180 named numeric constants, and have 183: these commits and one duplicate removed 5, writes and retries brought 5 from other modules, and round profiles added 3.
The main code has not shrunk either, since staging ids and returned rows needed messages of their own.

## What failed
- `LiveHeapTest` found 232 MB uncharged beside six writes. A task kept its half-decoded fragment, as queries always had, and its encoded one filled the pool that is reserved for short queries.
- A replica that had refused a partition was never asked again in that round, so a write could wait for a hanging disk until its deadline. A query's round is too short to notice.
- The first retry never counted as concurrent if it failed before the scheduler's next pass. `RetriesTest` found that.

## What is left
### Moving work between replicas
- `CellAggregation.startAttempts` makes every choice, and `Task.isWrite` marks what must stay whole. Share buckets only where `Replica.hasBucketSteps`, which is false for writes.
- A write's partition may move for free until its writer has sent `OpenPartition`. Withdraw it from the first replica before asking the second.
- `DisjointResults` and `Subtask` are keyed by partition, and need (partition, range of buckets). `SimulatedQuery.checkExactlyOnce` already sees each bucket.

### Overload and bursts
- Policy is in `WaveScheduler.startOptionalWaves`, `LastWaveWindow` and `ScheduledQuery.isFirstWaveDue`. "Exact, or the smallest useful sample" removes the fair share, `MAX_SAMPLE_SHARE` and `meanUsefulShare`.
- `ErrorTarget` is the same pilot and sized sample as a first and a last wave. Put the target error into `Demand`, and delete its loop. Keep `Wave.Last.extendsFirstWave`: a sample that decided a size is not part of the estimate.
- The modes that remain are cold processes (`throttledUsers`), over 400 nodes (`provenSize`), slow last waves (`MAX_SLOW_WAVE_COUNT`), urgent first waves, `ExactAttempt` and `BackupSample`. The first two rest on runs that the simulation cannot repeat, since it has no compiler and no shared cores.
  One window that starts small and follows the latency of first waves should replace the first three.
- One admission rule: `AdmissionRule`, `PlanningQueue` and `ClientMemory` still precede the queue, and `CoreThrottle` follows it. Make planning the first state of `ScheduledQuery`.
- `TreeDispatch` still asks the scheduler `isSaturated` and `isDelayedByLoad`. Final reports and `late while running` are in `QueryRounds.Round` and `AttemptGroup.getOverrunning`, and must not change.
- `DispatchSimulationTest` fails in seed 883 of `-Dcohash.simulation.seedCount=600`, as it does in 0.5.0: a partition with a healthy replica is late.

### The result cache
- `QueryRunner.runWaves` is the one place where a planned query becomes a `ScheduledQuery`. Coalesce there: a follower waits for the leader's exact result until its own first wave is due.
- A private version has the load version of its base, and other content ids. Key on the manifest's content ids, or exclude transactions with steps.

### Shuffles
- `ShuffledQuery.repeatAttempts` restarts from the scans, and `QueryWaves.startWave` repeats a wave with exchanges after a size error. Make the first a `MISSING_PARTITIONS` retry that keeps its committed exchanges, as `WriteWaves` keeps its receipts, and the second a third `RetryCause`.
- `QueryShuffles` has the lost nodes of one wave, and would have to outlive it.

### Bulk loads
1. Let a range consumer have the table sink. `ConsumeRange` carries a `Task`, and `TableWriter.writePartition` takes any producer of chunks. It needs the partition's snapshot for `RowPlacer`, so the range of a partition must be consumed on one of its replicas; `ShuffleNodes` does not ensure that.
2. `OpenPartition`, `TableWriters` and `NodeStep.addReceipts` then serve unchanged. Delete `RowReturner`, `OfferRows` and `FetchRows` once no row returns to the coordinator.
3. A file split is a step that any node can run. `ReplicatedDispatch` has one such step; give `CellAggregation` a layout in which every member is a replica of each split.
4. With that source, a load has a static tree. Add `FileStage`, `HashExchange` and a sealed `Sink` to `common.stage` then, and move `Task.write` into `Fragment.sink`.
5. An export is a fourth `WriteTask`, whose receipt names its files.
