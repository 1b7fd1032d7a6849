# Windows without a sort

## Problem
Three window queries were 13% of the pricing mix's CPU with split keys. In `repurchase_price_ratio`, numbering the partitions in a hash table took 26%, sorting 12%,
and copying and gathering 64-bit columns 8%. A prototype outside the product took 2.7 ns a line against 22, and the target for the product was 5. **It is missed: the query takes 16.**

## Method
A model did this work. The data has 48 million lines in two partitions, loaded in 24 batches, with two split customers of 3% each. Two nodes share 3 vCPUs of a Sapphire Rapids
at a load average of 40 to 200. Figures are the nodes' CPU ns per stored line without compiler threads, with the statistics for intervals: medians of 5 executions that alternate
with be76e4d8, whose answers were equal. **A difference under 15% is noise.**

## Options

| Option | Assessment |
|---|---|
| A counting or radix sort of packed keys, as in the prototype | It still gathers every output column, and the keys must fit a word. Not built. |
| No sort if metadata proves the stored order | Storage orders by the date alone, so it proves nothing about `ORDER BY order_date, order_id`, and the buckets did have descents. |
| Link each row to the previous one of its partition, and compare only those neighbors | Chosen. |

`PartitionLinker` stores the last row of each slot, which costs one load and one store. A slot is the key if its range is small, a position in a page if the keys lie in a few dense ranges,
and otherwise a hash. Links between different keys are followed further in batches, so no branch depends on a row. Keys are lists of 31-bit digits, so their width is not limited.
`RowLinks` compares a digit only for the rows that tied in the previous one, and moves the few descents as an insertion sort does. `lag`, `lead` and `row_number` then need no row to move.
Other functions, other orders and windows outside the partitions still sort, but take their partition numbers from the links.

## Each change

| Change, cumulative | `repurchase_price_ratio` | `days_between_orders` | `first_order_channel` |
|---|--:|--:|--:|
| Links, and 32-bit buffers | 31.3 to 21.5 | 16.3 to 15.9 | 9.5 to 8.1 |
| Pages for ordinals; further keys in top-N sorts and range boundaries; NULLs of a quotient selected by kernels | 29.8 to 22.4: **unclear** | 17.0 to 13.1 | 9.0 to 6.7 |
| [Split keys filtered in the scan](value-sets.md#subaggregates), with other work on the engine | 27.3 to 16.2 | 14.2 to 10.5 | 7.5 to 4.5 |

## What integration costs
A profile of `repurchase_price_ratio` at 20.4 ns, after the second change:

| Part | ns a line | In the prototype |
|---|--:|---|
| Linking the rows and checking their order | 2.4 | Its counting sort, which assumes the order |
| Scanning, joining and buffering six columns | 3.6 | Three columns, since it does not read the sort keys |
| `lag`, `nullif`, the division and its sum | 2.7 | One loop |
| The split keys: a second scan, and sending their 6% of the rows | 3.2 | Omitted |
| The same rows on the range owners, which must sort them | 4.1 | Omitted |
| Network threads | 1.7 | Omitted |
| Other | 2.7 | |

So the part that the prototype has costs 8.7 against 2.7, where 25% more had been assumed, although on a busier machine. The window itself is no longer its largest term.
I had expected the operator to be most of the query. With split keys, 6% of the rows cost as much as the other 94%.

## Remaining work
- An exchanged row costs about 260 ns. Each range builds new operators, grows new arrays, and copies all columns of the window's output.
- The second scan reads the parent ordinals and pages of all lines. Storing the rows of split keys together would end that.
- If storage broke ties of the date by the primary key, fewer buckets would need the successor links, which take 5% of `first_order_channel`.
- `rank`, running sums and `lag` with a default could use the links too.
