# An upsert after an interrupted DISCARD was lost, or left duplicate keys

- **Found by** a model, testing independently.
- **Symptom.** After a crash between the discard and its key repair, an upsert and `ACCEPT`, an exact answer had 32,880 rows for 30,000 keys.
- **Cause.** The upsert replaced one of the two rows with a key. Nothing recorded that the repair was due.
- **Fix.** The discard records that, and the repair clears it. A batch that finds it waits for the priority claim of a running repair, or runs the repair itself.
  A repair that skipped lost partitions is repeated once all are available.
- **Rejected.** Refusing batches until `ACCEPT`: the reload must precede it.
- **Tests.** The script `accept_removes_acknowledged_upsert.py`, and `PartitionDiscarderTest`.
- **Cost.** That batch takes as long as the repair. While a repair waits for lost partitions, each commit polls the nodes.
