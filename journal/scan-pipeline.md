# Why the scan pipeline was not rebuilt

A model did this work.

## Problem
Prototypes of the pricing mix's scans and lookups were 1.7 to 2.5 times faster than the engine, with blocks of 1,024 rows, bit masks and sums in registers.
They read memory through `Unsafe`, and took value bounds and distinct values from metadata. The question was which part of that gain the product can have.

**None of it was built, and these queries cost what they did in release 0.5.0.**

## Profile
24 such queries on 40 million lines with two split keys, with the statistics for intervals, took a mean of 5.2 ns a line on a loaded Sapphire Rapids.

| Work | Share | ns a line |
|---|--:|--:|
| Gathers from dimensions and parents | 14% | 0.7 |
| Unpacking, with selections | 12% | 0.6 |
| Additions to slots | 12% | 0.6 |
| Waiting for memory | 10% | 0.5 |
| Page checksums | 8% | 0.4 |
| Generated loops | about 6% | 0.3 |
| Computing slots, and rebasing offsets | 4% | 0.2 |
| Other methods, none above 1.2% | about 34% | 1.8 |

The last row includes the work per chunk, which chunks of 1,024 rows would multiply by eight. That part was not measured by itself.

## Options
Loops in isolation, in ns a row, as the best of 12 runs. The indexes follow a Zipf distribution.

| Option | Today | With it | With AVX2 |
|---|--:|--:|---|
| Slots, one word and its addition in blocks of 1,024 rows, with the inputs in L1 too | 0.95 | 0.69 | 0.97; 0.76 |
| Three words of a slot side by side, added in one loop | 1.57 | 1.37 | 1.58; 1.37 |
| Hardware gathers from 100,000 bytes | 0.54 | 0.55 | 0.53; 0.60 |
| Hardware gathers from 100,000 ints | 0.56 | 0.49 | 0.57; 0.48 |

Each would save at most 5% of such a query, and these queries are about a third of the mix. Runs of one query differed by 10 to 25% on this machine,
so no such change could have been shown by itself.

## What stands in the way
- A scalar gather or addition costs 0.5 ns with its bounds check, and a query has three or four. With memory and checksums, that is 2.5 to 3 ns before any other work.
- Blocks in L1 need a loop below the operators, which calls kernels with a start index and does none of a chunk's bookkeeping. Generated loops have no start index.
- Large groupings offer more. In `category_elasticity`, the scan and its grouping are 22% of the time. Buffering, splitting, encoding and merging the groups of the sampling units are 48%,
  and three of the seven columns that travel are constant within a unit.
