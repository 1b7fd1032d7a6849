# Purging dropped columns and statistics

## The problem

`PURGE DELETED ROWS` left three kinds of values on disk, each of which a search for its bytes finds (`PurgeTest`):
the values of dropped columns; deleted values as a partition's minimum, maximum or family bound, on nodes and coordinators; and deleted keys in the ranges of written keys.

## Dropped columns

| Option | Why not, or why |
|---|---|
| Rewrite the rows as a batch | It stages a copy of the table, and conflicts with every writer. |
| Compaction writes NULLs | The content id stays, so a query that began before the drop would return NULLs as exact, and two replicas that are purged at different times would be disputed and become unavailable. |
| The same, with a flag in the segment's layout (chosen) | The flag survives restarts, copies and backups. A scan of such a column fails, and replicas compare a table only if their flags agree. |

## Statistics

A minimum cannot be subtracted, so each replica scans its live rows. If a batch arrives before the result is published, the replica scans again under the update lock,
which delays that node's batches by the scan. Subtracting the old sum from the new one would avoid that, but keeps the rounding error of a huge deleted value, which the narrowed bounds no longer cover.

The coordinator then copies the replicas' statistics into the manifest. A command that names the content id which a replica has would starve under steady loads, because replicas lag behind the log.
`StatisticsTracker` therefore adds the batches since, so that only a commit during the command's own round trip rejects it. A rejected command is split in halves.

A replica cannot measure families where the root key is not unique. The bound of a family's sum is therefore the lower of two: the old one rounded up to four bits, and the bound of its rows times the largest live value.

## Key ranges

The live keys are not known without another scan, and the range of all keys would cost a lookup for every later key. Each set of ranges becomes one range, rounded outward to four bits.

## Measurements

One run of 2.4 million rows in 2 partitions, with 3 nodes and 3 coordinators on 3 shared cores: erasing four of six columns took 15.4 s, while two writers committed 90 batches, the slowest in 1.0 s.
A second purge, which had only to scan, took 2.4 s.

Before this change, a purge of three customers among 100 million lines in 8 partitions took 8.3 s on 32 cores. That was not measured again, and the scan must now dominate it.

## Skipping unaffected tables

The figures above predate this step. A purge now scans only the tables whose statistics count a removed row; a dropped column's statistics are erased without a scan.
Formats 1 and 2 did not count removed rows, and format 3 continued their counts from 0. A replica's statistics therefore end with a marker if it began empty in format 4 or has been purged, and one without it is scanned whole, once.
Reusing `hasVerifiedSums` as the marker would have made the error bounds of older replicas' sums infinite.
