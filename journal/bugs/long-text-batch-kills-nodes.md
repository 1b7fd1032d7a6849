# A batch of long text ended every node, at each start

- **Found by** a model, testing independently.
- **Symptom.** After an acknowledged `COPY` of 1,024 rows of 250,000 characters, nodes with 256 MiB exited with `OutOfMemoryError`.
- **Cause.** Storage copied text into one array per block of 1,024 rows. Compaction, bucket conversion, key joins, deletions, statistics
  and the comparison of replicas did the same, and a scan copied 8,192 rows.
- **Fix.** Each text stream knows its longest entry, and `RowChunks` divides a block into chunks of 2 MiB. A scan shortens its chunk to
  the measured size. A join that gathers over a quarter of the heap from one column fails with 54000. Applying uses one thread per 128 MiB of heap.
- **A second trigger**, found by reading and shown in `LongTextTest`: each delta kept a dictionary code per distinct value, so hundreds of deltas
  for one partition filled the heap with short text too. Over 8 deltas are now read without the shared dictionaries.
- **Rejected.** Sizing a scan's chunks by the longest entry alone: one long value would slow a whole segment.
- **Tests.** `LongTextTest`, which also runs in a heap of 96 MiB; `WideRowTest`; `StuckClusterUpgradeTest`; the script `long_text_batch_kills_nodes.py`.
- **Cost.** One pass over a text stream's offsets when a process first uses it. A scan verifies its text columns in each segment that it does
  not skip, even if no row there passes its filter.
