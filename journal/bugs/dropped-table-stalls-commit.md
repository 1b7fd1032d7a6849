# A commit beside DROP TABLE waited 60 s and reported lost replicas

- **Found by** a model, testing independently.
- **Symptom.** A table was dropped between a commit's read of the state and its key lookup there. The commit failed after 61 s with "no current replica".
- **Cause.** `ReplicaRequests` repeated the request after the nodes' `42P01`, as after any failure.
- **Fix.** That error counts as a refusal, so the commit starts over on the new catalog after 2 s. It does not fail at once, since another replica may still have the table.
- **Test.** The script `dropped_table_stalls_commit.py`.
