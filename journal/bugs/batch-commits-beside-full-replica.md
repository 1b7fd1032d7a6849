# A batch committed although a partition's running replicas were full

- **Found by** a model that tested the first fix of `unapplied_batch_blocks_all_queries`.
- **Symptom.** A `COPY` was acknowledged, and every exact query then got `53000`. Either both nodes of a pair had refused a replicated table's rows, or one was full and the other down.
- **Cause.** Substitutes were refused only if all replicas of the delta's own partition were full.
- **Fix.** `DeltaStager` waits while any partition that needs the delta has only full replicas. The load then fails with `40001`, and stores nothing.
- **Cost.** Such a load waits a minute before it fails.
- **Open: one replica full, the other down.** Waiting in that case too passed `batch_commits_beside_full_survivor`, but failed `full_survivor_keeps_released_backlog`, which needs loads to continue in the same state.
  It was undone: as when both replicas are down, loads continue on substitutes, and the partition is missing until a replica catches up. Keeping both promises needs queries that read an older content of a partition whose tables did not change.
- **A second attempt** rebuilt the down replica at once, from the full one, instead of after the grace period. The script then passed, in one run.
  It was not kept. The partition is still missing during the copy, and no move starts in a mass outage. It also took the trigger from `full_survivor_keeps_released_backlog`,
  whose backlog of 3 MB shrank to 15 kB before the other replica returned. That script would first need a replacement in which no rebuild is possible.
- **Tests.** `replicated_batch_blocks_full_pair`, and `batch_commits_beside_full_survivor`, which fails.
