# Column patches

## The problem

A join index holds the ordinals of parents, and an upsert gave its row a new one. So updating a customer rewrote all its orders and lines, even if no value had changed.

A model did this work.

## Options

| Option | Assessment |
|---|---|
| An indirection from stable ids to ordinals | Not built. Every join would pay for it. |
| Patches of single values, applied while reading | Not built. Every decoder, packed filter and block bound would have to know of them, and a reader that did not would give wrong answers. |
| A new stream for the whole column of a segment | Chosen. Only `Segment.findColumn` knows of it, and the bounds stay exact. |

A whole column is too much for one row. So each segment compares the size of its changed columns with that of its changed rows and their descendants,
by the mean of the table, and moves the rows if that is less than half. The cost is the smaller of the two, and no longer a multiple of the history.
The mean underestimates a customer with very many orders. So if the moves displace over four times the expected bytes, the step is planned again with the real ratio.

A patch is written by the same gather as a merge, from the segment followed by the upserted rows.

## What it met

- **Compaction.** A patch can arrive for a run that is being merged. Discarding the merge could go on forever under a feed, so the merge writes the same columns again for its new run.
- **Purge.** The replaced stream stays in its run, so a purge rewrites every run that has a patch.
- **Checksums.** A patch gives old values a new checksum without dropping their run, which is what used to trigger a verification. Applying a batch now verifies each page that it reads.
- **Dictionaries.** The deltas of a large batch had a dictionary of their own, without a budget. A column of NULLs fitted it, and would have been mixed with the codes of the store's. Such deltas now have none.

## Result

375,020 customers with 12 million lines, on three nodes. The bytes are those that all nodes wrote for one row, with both replicas, staging and compaction. Single runs.

| `UPDATE customers SET segment = ...` | Before | After | Statement before | After |
|---|--:|--:|--:|--:|
| 1% of the rows | 2,039 | 108 | 1.2 s | 0.6 s |
| 10% | 2,918 | 18 | 1.7 s | 0.7 s |
| Another 10% | 913 | 18 | 1.4 s | 0.5 s |
| All rows, to their own values | 1,641 | 9 | 5.1 s | 2.0 s |

The last 9 bytes are the staged deltas, which are deleted afterward. Only the writer of the deltas could avoid them.
