# Text keys: an index of key hashes

## Problem

Five batches of 2 million rows with UUID text keys took 7.6, 13.2, 16.5, 28.4 and 42.8 s, and one more row 1.1 to 1.7 s. Block
bounds cannot exclude a text key, so each group of about 100,000 new keys scanned every stored key and computed its SHA-256:
the cost was the product of the batch and the table.

## Options

| Option | Verdict |
|---|---|
| A cheaper hash in the scan | Divides the constant by about five, and stays quadratic. Kept only for segments without an index. |
| A Bloom filter per segment | Proves a key new, but an upsert or a child row needs the ordinal, and would still scan. Not built. |
| Sort segments by the key | Gives up the order by bucket and date that queries need. |
| An index in memory, built on first use | No format change, but seconds after each restart and compaction, and memory that no pool counts. Not built. |
| A stored, sorted list of (32-bit hash, row) per segment | Chosen. It is one more bit-packed chunk, so checksums, copies and the scrub needed no change. |

The search skips ahead in both sorted lists. That matters because a child table's key is sent to every partition: with 4,000
small partitions there are more keys than rows, and a probe per key would be slower than the old scan. A hash match is only a
candidate, and is then compared by its full digest, so a collision costs time and never a wrong answer.

Lines keyed by (order UUID, number) get no index, since it would add about 5 bytes to a row that does not even store its order's
key. They are found through the index of the orders and the join index.

## Result

A child table keyed by a UUID, two nodes with 3 GB heaps, a machine at a load average of 35, one run each, in seconds:

| | Batch 1 | 2 | 3 | 4 | 5 | Then one row |
|---|---|---|---|---|---|---|
| Before, 64 partitions | 7.6 | 13.2 | 16.5 | 28.4 | 42.8 | 1.1 to 1.7 |
| After, 64 partitions | 7.6 | 3.6 | 3.0 | 3.0 | 2.4 | 0.06 to 0.08 |
| After, 4,000 partitions | 5.8 | 2.7 | 2.5 | 2.2 | 4.1 | 0.15 to 0.25 |

The first batch includes the JIT warm-up. The same change computes the digests with one reused `MessageDigest`; the two were not
measured apart. A node's files grew from 404 to 491 MB, five seconds after the last batch.

## Joining a few rows to a large replicated table

A join always hashed its whole right input. With 5 million products, joining one line to its name, or a partial upsert of one product,
which is such a join, took 1.3 to 1.6 s to fail for memory in a 3 GB node.

The planner cannot know how many rows a filter leaves, so the choice is made at run time. `PrimaryKeyLookup` searches the stored
table, by block bounds or by the key index, and switches to the hash table once the probes have cost about as much as building it
would. One line now takes 42 to 57 ms once warm, with integer or text keys, and the partial upsert 150 to 190 ms.

The first threshold was one probe for 32 rows. A join of 5 million lines then spent about 2 s on searches before it hashed the table,
because a search decodes a whole block, and each chunk reads the bounds of all blocks. It is now one for 128, and a chunk counts as 16 probes.
Integer keys hash far faster than text, and TPC-H q9 spent twice as long searching as hashing, so for them it is one for 1,024.

Not done: a filter such as `sku = 'x'` still scans the text column, 200 to 350 ms for 5 million rows.
