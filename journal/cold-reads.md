# Cold reads

## The problem

A query of one day in three years read more bytes than one copy of the data has. Two causes multiplied:

- A stream had one checksum. Its first use, and each use after one evicted page, read and verified all of it.
- A page fault in a mapping reads the pages around it: 8 MiB on this machine.

The search for evicted pages was a third cost. It ran `mincore` over all files, at 7 to 10 ms a GiB, while queries waited.

A model did this work.

## Options

| Option | Assessment |
|---|---|
| `MADV_RANDOM` on every mapping | Not built. It needs a native call, and every sequential reader that I missed would read 4 KiB at a time. |
| `pread` into buffers | Not built. It replaces the page cache by one of our own, under every decoder. |
| `MemorySegment.load` of a range just before its verification | Chosen. Each read already names its bytes, in order to verify them. A page that is in the cache causes no readahead, and any other access still works as before. |
| The search for evictions in the background | Not built. It costs CPU while idle, or else misses the first query after a pause. |
| Ask about the 256 KiB that a read uses, if the last answer is 2 s old | Chosen. Its cost follows the query, and it replaced the search. |

The page checksums have 64 bits, so that a page from the device is checked as strictly as a whole stream was. They need no checksum of their own: damage to one fails its page.
Block bounds were already together at the end of each stream, and did not move.

## Result

30 million lines in 6 partitions; one copy has 400 MB. The data was written by release 0.5.0 and converted in the background. Bytes read by all nodes after an eviction, in two or three runs each:

| Query | Before | After |
|---|--:|--:|
| One day | 416 MB | 30 to 32 MB |
| Three columns of all lines | 415 MB | 100 MB |
| One order | 442 to 481 MB | 29 to 33 MB, before the last change |
| One customer | 101 MB | 8 MB, before the last change |

The first version read 56 MB for a day. I blamed my own readahead, and turning it off changed nothing. `mincore` then showed one stretch of 4 MB for each partition:
I had left small extents to page faults. The size of the partition now decides, which was the last change.

The rest is 12 to 20 KiB for each of 128 buckets and each column, about 5 MB a partition. It should not grow with the partition, but I measured only this size.
Pages of 4 KiB would save about a third, and double the calls of every warm scan.

A warm scan of two columns took 0.9 to 1.5 ns a row with deleted rows, and 0.9 to 1.7 before, in two alternating runs.
Applying and compacting took 560 to 750 ns a line, against 540 to 660, in five; the machine was busy. I have not measured data larger than memory, or a slow disk.
