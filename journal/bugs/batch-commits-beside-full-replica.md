# A batch committed although a partition's running replicas were full

- **Found by** a model that tested the first fix of `unapplied_batch_blocks_all_queries`.
- **Symptom.** A `COPY` was acknowledged, and every exact query then got `53000`. Either both nodes of a pair had refused a replicated table's rows, or one was full and the other down.
- **Cause.** Substitutes were refused only if all replicas of the delta's own partition were full.
- **Fix.** `DeltaStager` waits while any partition that needs the delta has a full replica and none that holds it. The load then fails with `40001`, and stores nothing.
- **Cost.** Loads of such a partition stop until space is freed or the other replica returns. Before, queries did.
- **Tests.** `replicated_batch_blocks_full_pair`, `batch_commits_beside_full_survivor`.
