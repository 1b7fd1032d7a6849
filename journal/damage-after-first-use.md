# Damage after first use

## The problem

A chunk was verified once per process. A reviewer ran a query, zeroed seven pages of a data file, and got a wrong sum labeled exact. Compaction then read the bad bytes and wrote them
under new checksums, so the two replicas disagreed for good. Separately, after a failed `fsync` the node synced the same file again, which Linux lets succeed although it has dropped the pages.

## Options

Costs on an AMD EPYC at load average 16, from a small Java program on a cached, mapped file of 1 GiB (three warm passes):

| Operation | Cost |
|---|---|
| CRC-32C, through the copy that turns a read fault into an exception | 96 to 151 ms per GiB |
| `mincore` (`MemorySegment.isLoaded`) | 0.7 to 1.0 ms per GiB |
| The change time of a file | 2.1 µs |

| Option | Assessment |
|---|---|
| Verify each chunk in every query | About 0.12 ns a byte, so 0.24 ns for a 16-bit value that takes 0.5 ns to scan. A query that prunes to one month would pay for all months. |
| A checksum per block, verified in the decoders | The only one that also catches a bit flip in memory. The same price per byte read, far more for gathers, and no help for files of format 1. |
| Let a verification expire | Bounds how long answers are wrong, and no more. |
| Verify again when the process has had a major fault | One fault in a library would cost a pass over all hot chunks, and memory pressure would make every query read everything. |
| inotify | Asynchronous, and limited to 128 instances per user, while a test machine runs hundreds of nodes. |
| **Watch the two ways in which mapped bytes change** | Chosen; the others were not built. |

Mapped bytes change when someone writes the file, or when a page is evicted and the device returns something else.

- A write advances the change time before it copies data, and unlike the modification time that cannot be set back. So a read *ends* by comparing the change times, and
  verifies a changed file before any result leaves. `touch` or `chmod` costs one verification and no failure.
- Before a read, opened chunks with a page missing from the cache are closed, so that their next use verifies them. Searches are 100 times their duration apart, 2 s at most. A page that is
  evicted and read again between two searches, or by another program, escapes.
- To narrow that, the scrub now also reads with `O_DIRECT`. It used to verify the page cache, which says nothing about a device whose data is all cached.

Compaction and conversion get the full check, in the one place that publishes versions: every extent that the new version no longer references is verified *after* it was read.
At 0.12 ns a byte that is under 1% of a merge, which takes about 460 ns per line.

A dropped replica's files used to be deleted at once, even if it was the last copy. They are now hard-linked aside until the partition is refilled.

## Replicas that already disagree

Replicas have different runs, so they compare a sum of row hashes. Two replicas cannot vote, but each has a third opinion: the counts and sums that the loader computed from the source rows.
A fixed tolerance for those sums would misjudge floats after many deletions, so they only break ties. Damage to text alone has no tie-breaker, and is logged.

## A failed sync

Stopping the process, as PostgreSQL does, would also be safe, but nothing restarts a node by itself, and a full disk can fail in `fsync`. Instead every replica that uses an unsynced file returns to its durable version, and the
next pass applies the staged deltas to a new file. Reading that code for other users of a version that can now go *back* found one: a merge that began at the later version would have been published as the earlier one,
without the rows that the batch deleted. A merge now requires that the version has not decreased.
