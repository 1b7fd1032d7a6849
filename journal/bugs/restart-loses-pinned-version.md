# A pinned version that the nodes had discarded got 53000

- **Found by** a model, testing independently.
- **Symptom.** After a rolling restart, a query at a version of a few seconds ago reported all partitions as down, and so invited retries that cannot succeed.
- **Cause.** The coordinator checked only that it has the version's manifest. To dispatch, a replica without the content looks like one that is down.
- **Fix.** When a pinned query fails with `53000`, the coordinator asks the replicas of the changed partitions (`RetentionCheck`). If all those of one partition lack it, the error is `22023`.
- **Tests.** The script `restart_loses_pinned_version.py`.
- **Cost.** The message `FindContents`, sent only after such a failure and within the deadline. A query that can be estimated from the other partitions still is, with the label "down".
