# Metadata: one Raft group for the catalog, placement and load versions

Times are from a shared 32-core AMD EPYC machine with a load average of 35 to 60, so wall times are
upper bounds. CPU times are the best of 12 runs on one thread.

## The problem

A load is acknowledged by one decision: this batch is version N. Every query must then see N, through any
coordinator, and that must survive losing a coordinator, its disk, or the power. Apache Ratis 3.3.0 supplies the
log. Reading its source showed four places where using it as documented would have broken a promise or a target.

## 1. Reads: ask a majority, not the leader

| Option | Finding |
|---|---|
| Leader lease | Depends on clock rates and pauses. Rejected unbuilt. |
| Ratis ReadIndex (`LINEARIZABLE`) | `ReadIndexHeartbeats.addAppendEntriesListener` skips the heartbeat round if the commit index has been confirmed *at any earlier time*. A leader that was just cut off, or just resumed, would therefore confirm an old version until it steps down. Read from the source, not reproduced. It also fails every read during an election, which takes most of a 3 s deadline. |
| A log entry per read | Correct, but three fsyncs per query, and again no reads during an election. Rejected unbuilt. |
| **Quorum read** | Ask all coordinators for their last log index; wait until the local state has applied as far as each member of some majority. |

The quorum read is about 100 lines and takes 0.4 to 0.65 ms at the median, 1 to 3.4 ms at p99 (3 coordinators in one
JVM, six runs of 3,000). It needs no leader: in six runs that paused or killed each of three coordinator processes in turn, under a
query every 50 ms, all 386 queries were exact and the slowest took 160 ms, while inserts stalled for up to 2.6 s.

That lets the election timeout be 1 to 2 s instead of Ratis's 150 to 300 ms, which a loaded machine exceeds.

Two details:
- Ratis appends a bookkeeping entry after each commit, and followers learn that *it* committed only with the next
  heartbeat. Reads skip such entries, or each read after a load would wait for a heartbeat.
- If the leader stops with an entry in flight, that entry may have been acknowledged, so reads wait for the election.
  With five inserts a second this happened in 2 of 10 trials, and 4 queries fell back to "no quorum" after 1 s. It could be
  avoided by acknowledging only once a majority has *applied*, but then a later query could see an earlier version than one before it.
  With a load every 30 s the window is a fraction of a percent. Such a read [now starts the election](bugs/leader-pause-reports-no-quorum.md).

## 2. Raft runs over the cluster's own transport

Ratis loads its RPC layer by class name. Implementing it took about 200 lines and removed gRPC, a second port per
coordinator, and a second TLS configuration. Peers are named by index, so the log contains no address. Tests can cut
coordinators off by wrapping the transport. The main reason, though, is that votes pass through our code.

## 3. A coordinator that has forgotten its promises

A wiped disk forgets votes and acknowledgements; together with a lagging peer it could elect a leader that lacks an
acknowledged batch. A disk restored from a backup is as dangerous, and cannot be recognized locally.

The starting design was to rejoin under a new Raft id. That needs a working leader, a joint-consensus change during which a second
failure is fatal, and still some way to notice a restored disk. Instead `RecoveryGuard` treats *every* start as suspect. It asks the
others for their terms and logs, and the maximum becomes a floor below which the coordinator neither follows nor votes.
- An empty disk waits for enough intact peers to intersect every earlier majority, or for all peers. The second case
  covers the first start, and recovery from one surviving disk.
- A disk that is not empty settles for whoever answers within 1 s, or restarting two of three coordinators would
  need the third. Its floor is the peers' *committed* entry: an uncommitted floor blocks elections if its only holder then dies.

**A wrong guess:** recovery from one surviving disk hung for good. Both empty peers granted their votes, and the candidate
logged REJECTED: Ratis discards votes from empty logs, as its own partial protection against this problem. It accepts a reply that omits
the log position, for compatibility, so the transport omits it.

A wiped coordinator process was answering with a quorum again 6.7 to 6.9 s after its launch, JVM start included.

### The leader's match index outlives the follower's disk

In `cohash verify --seed 6`, a restored follower reported `no quorum` for over five minutes under continuous writes. Its log ended at
index 172 of term 1, an uncommitted entry from its time as leader; the others had index 172 of term 2.

Ratis never lowers a follower's match index within a term. After a rejection, `LogAppenderBase.getNextIndexForInconsistency` takes the index that the
follower asks for only if the rejected request began at the match index plus one, and otherwise returns there. That allows one step back:

| The follower's log | Ratis alone |
|---|---|
| Empty, or a prefix of the leader's | One step suffices, but only a request with entries takes it, so it needs a write. `CreateCluster`, which every coordinator submits at start, supplied one. This hid the defect from the tests. |
| Ends in entries that a later term replaced | Needs two or more consecutive steps. The leader alternates between its match index and the end of the follower's log until the next election. |

**The first guess was half right:** the match index is the cause, but the leader does not only send from beyond the follower's log.

`RewindingLeaderState` sees each reply on the appender's thread. If the follower asks for an index that it has acknowledged, it resets the match index
to -1, as an election does, and Ratis's ordinary search runs. A lower match index can only delay a commit, the commit index never decreases, and
`RecoveryGuard` still decides when the follower votes and counts for reads. No stored format or message changes.

| Alternative, rejected unbuilt | Why |
|---|---|
| Lower the match index to the follower's last index | That entry may be the divergent one, so the search would stop there again. |
| Make the leader step down | Stalls writes for an election, and the cluster needs none. |
| Throw from the transport, so that Ratis restarts the appender | The new appender treats the follower as a bootstrapping member, a path that nothing else here uses. |
| Discard a restored log | Turns it into an empty disk, which needs more peers to recover, and a restore cannot be recognized locally. |

`RestoredFollowerTest` covers a prefix without any write, five divergent entries, and one divergent entry with a snapshot on the leader. Without the change all
three fail after a 60 s read; with it each takes 8 to 9 s, its setup included. The reset relies on `FollowerInfo.setSnapshotIndex`
setting the match index unconditionally, which this test checks at a Ratis upgrade.

## 4. A majority restored from backups

No consensus protocol can see this, but the nodes can: each stores the placement, catalog and load version on which it last
acted. A coordinator labels nothing exact until a majority of nodes has confirmed its log, or 5 s have passed since the
first did. A node that is ahead puts a marker in the log, which stops writes and assignments until an operator supplies the newer disk.
Comparing one revision number was the first plan; it fails because re-registrations advance the old log past the node's revision.
Staging ids carry 24 random bits, so a diverged log cannot reproduce a content id either.

That served the old version as exact if all the nodes that saw the newest were down as well, and counters repeat. [Epochs and a quorum of nodes](bugs/k4-restored-majority-is-exact.md) replaced both rules.

## Commits larger than a log entry

| 4,000 partitions | Named CBOR fields | Flat arrays | Entries | Encode | Apply | Snapshot |
|---|---|---|---|---|---|---|
| 28 columns | 9.6 MB | 4.5 MB | 5 | 5 ms | 20 ms | 4.6 MB, 10 ms |
| 100 columns | 33.2 MB | 15.1 MB | 15 | 16 ms | 43 ms | 15.3 MB, 43 ms |

A commit is cut into 1 MiB entries, and only the last one takes effect. Raising Ratis's entry limit was rejected because heartbeats
and reads wait behind an entry. A blob outside the log would need its own replication and garbage collection.

Sending the chunks concurrently gained nothing measurable: the median commit of 28 columns, applying on 8 in-memory nodes included, took 336, 303 and 263 ms
in sequence and 297, 233 and 289 ms concurrently. They stay sequential.

Retries first waited for a 3 s attempt timeout, so pausing a coordinator stalled an insert for up to 3.9 s. Resending as soon as the leader changes
brought that to 1.8 s. Every command is idempotent, so Ratis's 60 s retry cache is not relied on. After all three coordinators were paused for
70 s, which by default closes a Ratis server, the first insert took 1.8 s and every query was exact.

## Conflicts between batches

A commit names the version at which its keys were checked, and up to 8,192 key ranges per table, keeping the widest gaps. Ascending
keys give few ranges and no false conflicts. Large batches of hashed keys nearly always conflict falsely, which costs a second
key check, never a wrong result. Exact key sets would put 8 bytes a row into the log.

## Family bounds drift

The manifest bounds the largest family (the rows under one root key). A commit can only add the batch's largest family
to the bound, so after many batches the bound approaches the partition's total. The leader therefore has a replica scan a partition
whenever its bound has grown by a quarter, pausing nine times as long as the scan took.

Replacing the bound only if the content id still matches would starve under frequent loads. Since commits only add, the command
subtracts the *excess* measured at one version, which stays valid at any later one.

Median relative half-width on 2 million lines in 100 batches and 400 partitions, 20 samples of 5%:

| Query | Without refresh | With refresh |
|---|---|---|
| `sum(amount * discount)` | 21.2% | 9.2% |
| `sum(amount)` by category | 21.2% | 18.2% |
| `sum(amount)` by brand | 49.1% | 29.0% |
| Largest customer total | 276% | 319% |

The last row gains nothing; its width is relative to whichever maximum a sample happened to contain. Hierarchies whose root key is not unique are not
refreshed, and `min` and `max` are not tightened after a DELETE.

## 2,000 nodes on one event loop

A coordinator's event loop polls the nodes, dispatches queries and carries Raft's heartbeats. Reading the code for 2,000 nodes found:

- Until the partitions were placed, no node could confirm the log, so each coordinator polled every registered node every 100 ms, and each
  registration made all of them fetch their assignments again. Nothing is polled before the placement now, and then only the nodes that have not confirmed.
- A poll wrote to every socket in one task. It now yields after 64 nodes, and background polls are limited to 1,000 requests a second.
- Each registration had its own quorum read and rebuilt the index of all assignments, and each reader of `cohash.nodes` had its own poll. They are shared.
- TLS handshakes ran on the loop.

`MetadataScaleBenchmark` with 1,000 nodes, all in one JVM on three cores (2,000 exceed its 20,000 file descriptors). One run each; CPU time of the busiest
coordinator's loop, and in brackets its longest stall, in ms. The meter's own timer costs 20 ms a second.

| Phase | Before | Sliced and shared polls | And handshakes off the loop |
|---|---|---|---|
| Register all nodes | 3,630 (449) | 3,329 (160) | 2,939 (180) |
| Idle for 20 s | 1,018 (132) | 1,003 (36) | 755 (14) |
| Three batches in 32 s | 2,291 (131) | 2,343 (52) | 2,170 (59) |
| Restart 95% of the nodes | 1,921 (278) | 1,683 (66) | 1,537 (50) |

Slicing cut the stalls to a third, and saved little CPU. **A wrong guess** was that the start-up polls would prevent registration: 1,400 nodes registered
in 25 s before any change, since nodes that share three cores throttle the polls themselves. The handshakes' gain, a tenth, is no more than the idle row varies
without any handshake, so it is not established; they stay off the loop because nodes on separate machines do all connect at once.

`LargeClusterTest` simulates 2,000 nodes on 200 hosts. Cutting off 50% and 99% of the hosts for twice the grace period moves and copies nothing. Destroying ten
consecutive hosts under loads causes 600 copies for 400 lost replicas: the other 200 bring the nodes of the ten affected cells from six replicas down to five.
