# Checking the promises from outside

## The problem

The simulations run the production state machines, but with fake disks, a fake Raft log and no SQL, and
their authors also wrote their invariants. Nothing showed that a client of real processes gets what the
README promises. `cohash verify` was written from the documents, by a model that wrote none of the
product. It uses only the PostgreSQL protocol, signals and data directories.

## Finding the commit order

`COMMIT` does not return a version, and a model needs the order of the batches.

| Option | Assessment |
|---|---|
| Search for a linearization, as Knossos does | Exponential in the unknown outcomes, and unnecessary: answers state their version. |
| Read a ledger table after each commit | Gives a range, not a version, when loaders race; says nothing of a batch whose client was cut off. |
| Resend every batch at the end, and read the version from the notice | Commits the batches that had not committed. |
| Send *invalid* rows under each batch id at the end | Chosen. A committed id fails with its version; any other fails on the rows. Nothing changes. |

The cluster's claim is only a witness. The checker compares it with every acknowledgement and with real
time, replays it on a model, and compares every answer and the final tables with that model. A table
without a primary key gets three rows from each batch, so a batch that is applied twice, or is visible
although it failed, changes a count.

A `DELETE` or `INSERT ... SELECT` reads one version and commits at a later one. The first model ran it
wholly at its commit, which is serializability and more than the product promises. Clients now pin the
version that such a statement reads. The model computes its rows there, and requires that none of the rows
it deletes had been replaced by the commit. Increments are not pinned: they must equal serial execution.

## Planted bugs

Each was a one-line patch to a build that was then discarded. All runs used `--seed 1 --nodes 4`; the first two
preceded the change of clients described below.

| Bug | Patch | Other options | Result |
|---|---|---|---|
| No deduplication | `DisjointResults.addResult`: `if (included.intersects(partitions))` to `if (false)` | `--duration 60 --faults pause_nodes,kill_nodes` | 230 violations of P1. The first, an exact count of 377 for 268 rows, came before any fault: hedging alone duplicates results. |
| Acknowledgement after one copy | `Placement.getRequiredCopyCount`: `Math.min(2, ...)` to `Math.min(1, ...)` | `--duration 40 --faults wipe_node --recovery-timeout 45` | No convergence after the first wipe: 45 of 200 partitions stayed unavailable. No answer was wrong, since content ids make a replica without the batch refuse. |
| Stale read | `MetadataService.readState`: `confirmState(timeout)` to `true` | `--duration 60 --faults pause_coordinators,kill_coordinators` | **Missed at first.** After the change below, 11 violations of P4, such as version 51 when 83 was known. |

Loaders first chose a random coordinator for each batch. Within a second of a pause all of them were
blocked on the paused one, so nothing committed that it could miss; and its readers were blocked in
queries that had begun before the pause. Now each loader prefers one coordinator, and some readers are
mostly idle, so that their next query waits in the paused process's socket.

The wipe kills the victim's partners a few seconds earlier. Otherwise the partner has every batch whether
or not the loader waited for it, and the second bug would show only by luck.

## Bugs found in the product

| Bug | Found by | Fix |
|---|---|---|
| A `DELETE` or a partial `ON CONFLICT DO UPDATE` overwrote a row that changed after it was read | Suspected from the code; the first run diverged from the model at a racing `DELETE` | The commit names the version that was read, and fails with `40001` |
| A resent increment failed with `23505`, "different rows", because it computed its rows from its own earlier effect | The first run | The batch's digest covers the query instead of its result |
| A reused batch id with another `DELETE` was acknowledged, and deleted nothing | Reading the digest code | The same |
| An increment restored a row that a cascade had deleted, if the parent was created again before the commit | Reading the first fix: cascaded keys were in no key range | A cascade covers every key of its child tables |
| A sample included more partitions than `cohash.sample_percent`, up to all of them | Every long run: 16 of 4,474 sampled answers in four. A stalled partition was replaced, and then both were counted | The sample keeps its size: none of 1,425 in two runs |

Recomputing a statement's rows at the commit would make writes serializable and spare increments their
`40001`. It was not built: an `INSERT ... SELECT` that takes longer than the gap between loads would never
commit.

Reading staging, the commit command, delta release, catch-up and the quorum read found no way to lose a
batch with one disk destroyed. One limit remains, and the manual states it: a coordinator that is restored
from a backup while the only other holder of the last commit is down forms a majority without that commit.
The nodes' remembered version then stops exact answers. The fault injector does not do this.

## Was a refusal necessary?

The first checker accepted any `53000` whose own counts were below 1%, or that had none. On real machines admission refused
21 answerable queries, and the run passed. Evidence has to come from elsewhere:

| Evidence | Assessment |
|---|---|
| The faults that the run injected | Used when there are any. Each step records the impaired processes, and the partitions with a spared replica that was current. An impairment starts before its signal and ends after the recovery, so the record is a lower bound. |
| Answers on other coordinators | Rejected: a network partition may cut off only this one. |
| One answer or health poll near the refusal | Rejected: an outage may begin or end between the two. |
| A chain of them on the same coordinator, in which no gap could hide an outage of 3 s | Used with `--url`. Polls are needed because a coordinator that refuses everything leaves no answers. It polls only while it has none, since a poll reaches every node. |

The released admission controller did not refuse under this light workload in 120 s of pauses, so its bug was planted in a stronger form: in commit `7d1c222`,
`isHopeless` in `AdmissionController.admitEntry` became `!hasSpareSlot()`.

| Run of 40 s, 4 nodes | Refusals of best-effort queries | Reported |
|---|---|---|
| `--faults pause_nodes,pause_coordinators` | 31 | 27 |
| `--url`, with all nodes paused once for 6 s | 111 by the planted bug, 67 for lack of partitions | 87 of the 111, none of the 67 |
| The released checker, on the same cluster at the same time | 230, exact-mode ones included | None; it passed |

## Split keys, schema changes, rebuilds and full disks

None of these had run under faults. The workload gained a hierarchy with Zipf-distributed keys and a split threshold of 20, and a client that changes the schema. It found
three bugs. The first two need no fault. The third broke no promise, and showed only as client timeouts in runs that passed:

| Bug | Fix |
|---|---|
| A batch that was resent after `ADD COLUMN` failed with `23505`, "different rows". The digest covered the new column's NULLs, and for a `DELETE` the bound plan, which changes with the catalog and with every release. A client that then picks a new id applies the batch twice. | The digest omits each row's trailing NULLs, and covers a statement's text, parameters and embedded rows. Hashing only the supplied columns was the alternative, and needed the column list in every load path. The released row digest is computed too, in the same pass unless a row ends in NULL, so stored ids still match. |
| A `DELETE` failed with `42P01` when a child table that it never named was dropped meanwhile | `40001`, as the manual says. Committing it anyway would change the outcome of entries in released logs. |
| An upsert or delete waited out its 60 s although the cluster had recovered. It kept asking for the rows that its staged deltas replace, but the replicas had been substituted, moved or wiped and lacked those deltas; a key lookup does the same for a version that restarted replicas no longer have. | When every live replica has refused for 2 s, the batch starts over at the latest version. Waiting only for silent replicas keeps a large lookup from being restarted for being slow. |

## A restored coordinator that never caught up

With seed 6, a follower that was restored from a copy 33 s old stayed at load version 22 for over five minutes, under an unchanged leader and continuous writes, and logged nothing. It
said `no quorum`, as it should. The same fault recovered in other runs. This copy was taken from the leader of term 1 as it was killed, and ended in an
uncommitted entry that term 2 replaced. [metadata.md](metadata.md#the-leaders-match-index-outlives-the-followers-disk) has the cause and the fix.

Five queries on the *other* coordinators were refused meanwhile. The likely cause was found by reading: a node took any coordinator that polled it for its source of assignments, even one with an older
revision, and then waited for that one's failing quorum reads. It now switches only to one that is ahead.

The failed run had 319 commits and 311 answers without a quorum. One repetition with both changes, at a load average near 90, passed with 584 and 46. A seed does not fix
the timing, so that copy need not have ended in an uncommitted entry; `RestoredFollowerTest` is the evidence for the fix.

## What the run cannot show

- **Coverage under faults.** A stopped pair removes the same partitions from every answer, so hundreds of
  answers are a few observations. One query covered 87.5% in 22 such answers, and 98.3% in the same run's
  169 sampled ones. Only sampled answers are tested; the others are reported.
- **Deadlines on a busy machine.** They are counted, and fatal only with `--enforce-deadlines`. A query to
  a paused coordinator is always late.
- **Unsynced writes and network partitions.** A killed process keeps its page cache. Use `--url` against
  machines that lose power.
- **Batches without an id,** whose outcome the run could not learn.
- **A really full disk.** A file size limit fails writes at any offset, but lets small files through and returns `EFBIG`.
