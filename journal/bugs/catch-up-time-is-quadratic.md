# A node's catch-up was quadratic, and pending deltas had no bound

- **Found by** a model, testing independently.
- **Symptom.** After missing 1,500 small batches, none of a node's 266 replicas was current within 60 s. An empty disk took 22 s.
- **Cause.** With one of two replicas down, no delta can be released, because the substitute's is the second copy. So the limit of 32 never applied: the node replayed every batch, and
  `DeltaFetcher` scanned the whole backlog for each. Every assignment listed the whole backlog too, and at 64 MiB no restarted node would have received one.
- **Fix.**
  - A node that lacks more than 32 deltas copies the partition, once; it replays only if no peer can supply it. The fetcher visits each delta once.
  - A request names the node's content ids. The assignment lists about 50,000 deltas from there, or 40 for each replica if that is more, and the last 16, by which a current copy is recognized.
  - Above 250,000 pending deltas a stalled node is rebuilt at once. At 1,000,000, loads get 54000.
- **Rejected.** Releasing the deltas beyond 32 would leave acknowledged batches on one disk.
- **Tests.** `LongOutageTest`, and the script `catch_up_time_is_quadratic.py`.
- **Measured**, once each on four cores. The script's node is rebuilt before it returns, and all partitions are replicated 1 s after its restart. With 800 batches, below the threshold, it copies its partitions in 8 s.
- **Cost.** A long mass outage now stops loads, and a node that misses very many batches is rebuilt before its grace period ends.
