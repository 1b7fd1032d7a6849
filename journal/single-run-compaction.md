# Compacting single runs

## The problem

A run with deleted rows could only be merged with all later runs, because removing a row changes the ordinals to which their join indexes refer. That was worth it at 20% deleted rows,
which all partitions and both replicas reach together. Deleting the oldest month of three years freed nothing.

A model did this work.

## Options

| Option | Assessment |
|---|---|
| Write the later join indexes again, as patches | Not built. They are about a tenth of the later runs, so freeing 3% would add more than that. |
| Store a constant shift for each later join index | Not built. One late line of an old order makes the shift of its segment not constant. |
| Leave holes in the ordinals | Not built. Every operator that sizes an array by ordinals would have to know of them. |
| Keep the ordinals of parent tables, and remove the rows of the others | Chosen. No reader changes. |

Lines are most of the bytes, and nothing refers to them. A deleted order stays as a tombstone. It repeats the values of the deleted order before it, so that a block of them has width 0,
stays sorted and stays in its bucket. It keeps its key, because deleted lines in later runs read theirs from it, and must stay within their block bounds.
Tombstones go in a merge of all later runs, once they alone are 14% to 20% of the rows.

A limit of 2% for all garbage would rewrite the warehouse for each 2% of random corrections. So it applies only to consecutive rows, counted as full words of the deletion sets.

A copied replica has all its runs in one file, where shrinking one frees nothing. So that file is emptied too, into one file for each large run.

## Unmapping

Deleted files stay mapped until a garbage collection. A node requested one each minute above 1 GiB, and counted the files that retained versions keep for 15 minutes: full collections that freed nothing.
It now counts only the others, collects from 256 MiB and at most every 30 s, backs off if a collection freed nothing, and lets G1 run it concurrently.

The retained versions themselves still keep every input of compaction. After a load of 36 batches, 555 MB of deleted files were mapped beside 349 MB of data.
Less would need older versions that read the merged runs, or a shorter retention.

## Result

12 million lines in 6 partitions, on three nodes; the oldest 31 days were 2.1% of the lines. Single runs.

| | Before | After |
|---|--:|--:|
| Change of the stored bytes | +4 MB | -33 MB, with older garbage in the same files |

`CorrectionTest` checks that at least three quarters of the month's share are freed, and that the later run is not rewritten.
I have not measured query latency during a shrink, with or without turns.
