# Backup, restore and purge

## The problem

There was no way to back up. A copy of the directories taken during loads does not start, because each process is at another point, and it ties the data to the node count.
A deleted customer's bytes could also stay on disk forever, since compaction waits for 20% of a run to be deleted. Only the chosen designs below were built.

## What a backup stores

| Option | Assessment |
|---|---|
| Rows, as CSV or Parquet | Portable to another partition count, but a restore is a full load with key checks, and nothing is incremental. |
| The nodes' data files | A file mixes many partitions, so it does not suit another node count, and copying out a file's live extents renames everything in it. |
| The deltas of each batch | Incremental by nature, but they are released seconds after the commit, and a restore would replay all history. |
| **A partition export, cut at its extents** | Runs are immutable and carry their own checksums, so a hash identifies one across backups. Joined again, the pieces are what repair already imports. |

A file per piece would make pruning easy, but 4,000 small partitions would need over 12,000 synced files on a network file system. Each node writes one file per request instead, and old backups
go by directory. Replicas compact independently, so a partition is asked of the node that wrote it last time.

One version across nodes needs no new mechanism: the request names content ids, and a node takes all its snapshots before it writes. One exception came from reading the compactor: it removes a dropped table's rows
*without* changing content ids. A backup therefore starts over if one of its tables was dropped meanwhile, and never reuses another cluster's pieces.

## Restore

The first plan had the nodes import, and then committed the metadata. If that coordinator died, the nodes would hold content that no chain explains, and a later load could not apply to it. So the metadata commits first and names the backup, which
is then one more source for the ordinary reconciliation ([repair.md](repair.md)). Node crashes, wipes and loads during a restore need no code of their own, and unfinished partitions are unavailable, not empty.

## Purge

A deleted row can be in a run, in the unused bytes of a file, in a staged delta, in a replica that has moved away, in a quarantined file, and, for the root row of a split key, in the Raft log and its snapshots.
`BackupTest` searches every file of the cluster for the row's text. Ratis has no call that closes a segment, so the purge appends a segment's worth of entries without effect, and takes snapshots until the old ones are gone.
A purge recorded in the log, which a down node would do on its return, was rejected: the statement's success must mean that the bytes are gone.

## Runs on real processes

[docs/backup.md](../docs/backup.md#figures) has the times. Many small partitions restore at about 7 ms per replica on a node, like a refill: each import syncs its own file and replaces the manifest.
With 100 million lines, a node was killed 140 MB into its file, and the backup finished from the other replicas. A page of that backup was then zeroed: the restore failed and named the partition. After the page was put back and a node killed and restarted, repeating the
command gave the same count and sum as the source.

`BackupTest` first bounded the bytes of an incremental backup after two batches, and failed once: a whole partition's worth was new, as happens when compaction merges the two runs between the backups. It now loads one run.

With 100 million sales and 53 million other rows in one partition, and batches of 100,000 rows loading without a pause, a full backup took 3.9 s (964 MB) and the next 3.0 s (18 MB). No load failed.
The restore onto 3 nodes took 5.3 s, and its counts and sums equaled those of the source at the backup's version.
