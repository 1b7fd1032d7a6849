# Deletion sets

## The problem

Each batch that deleted or replaced a row rebuilt a bitmap of the whole table, wrote it, and verified it when the version was opened.
A feed that changed four orders a batch wrote 12.6 MB on a node with 80 million lines, and would write 1.6 TB a day at 600 million.

A model did this work. All figures are single runs, on three shared cores for a coordinator and two nodes.

## Options

| Option | Assessment |
|---|---|
| RoaringBitmap, mapped | Not built. Every query verifies each page before it uses it. As I understand its API, the library does not say which bytes a lookup reads, so a query would verify whole sets. |
| RoaringBitmap, or a paged bitmap, in the heap | Not built. It needs no page checks, but takes up to a bit a row: about 1% of the stored bytes, or five times all page checksums. |
| A set for each segment | Not built. A correction would rewrite up to 1 MB, or need the same layers for each segment. |
| Layers for each table, each a sorted list of the nonzero words of the bitmap | Chosen. Its dense form is the bitmap of formats 1 to 5, so those need no conversion. |

The lines of an order are adjacent, so one entry of 12 bytes usually covers a deleted order. The heap holds the first word index and two ranks for every 32 entries.
They find a range with two binary searches, and let compaction count the deleted rows of a run without reading them, which it did after every batch.

Three other costs grew with the partition, and went in the same change, so I have no figure for each alone:

- The working sets of a batch were bitmaps of the whole table in scratch memory, about eight for each table. They now allocate only the pages that have a bit.
- The search for an order's lines read the header of every block. It now skips 32 blocks at once, by cached bounds.
- The search for a key did the same.

## Result

A batch adds 16 lines, and updates or deletes 4 orders anywhere in the history. The figures are for one node, over 100 batches.

| Lines on the node | Written before | After | CPU before | After | Median commit before | After |
|--:|--:|--:|--:|--:|--:|--:|
| 10 million | 1,530 kB | 37 kB | 120 ms | 65 ms | 190 ms | 105 ms |
| 80 million | 12,590 kB | 37 kB | 661 ms | 87 ms | 688 ms | 130 ms |

A batch without changes writes 22 kB, and took 39 to 53 ms of CPU. The CPU includes the queries of `UPDATE` and `DELETE`, and the JIT.

Moving a root row still scans the join index of its children, if those are sorted by date: their block bounds exclude no parent.
