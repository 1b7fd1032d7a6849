# Percentiles from histograms

## Problem

A percentile sent each distinct value of each group, from every sampling unit. On 1 billion lines in 8 partitions the three percentile queries of the
pricing mix took 1.5 s on an idle cluster, and under load they were the most frequent cause of "result could not be completed within the deadline":
an approximate answer sorts all those rows twice. A ratio or a timestamp has about as many values as rows.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A mergeable sketch | Never exact. |
| Pivots from a sample, then one full round (Floyd and Rivest) | Works for text too. But the values between the pivots grow with the data, and a missing partition leaves nothing to bound from until the second round. |
| Equal bins over the manifest's range | One enormous amount puts all others into one bin. |
| Logarithmic bins with their least and greatest value, then rounds on the bins at the rank | Chosen. The first round alone gives a bounded answer, so it keeps its whole share of the time. |

Correctness needs only that the bin function never decreases. The manifest chooses the origin, so that dates are not all in a few bins.
Because a bin has its two ends, a few distinct values are recognized in the first round wherever they lie.

A further round must return as many rows as its bins had. An input that differs between executions, such as the first of tied rows, fails that test;
all values are then gathered, as they are when the list of bins exceeds 4 MiB.

## Measurements

`bin/cohash bench depth --lines 40000000 --batches 4 --partitions 1 --queries 'median_.*|price_percentile' --warm-up 12`, in this order, on a machine that
other work saturated. Cells are the CPU milliseconds of nodes + coordinator, and DuckDB's CPU time as a multiple of that.

| Version | `median_line` | `price_percentile` | `median_basket` |
|---|---:|---:|---:|
| Every value | 627 + 43 (0.9) | 1,837 + 93 (1.7) | 553 + 57 (4.2) |
| 1,024 bins per doubling | 340 + 70 (1.5) | 2,303 + 137 (1.3) | 413 + 47 (4.5) |
| 256 bins, and a bin function without branches | 307 + 100 (2.0) | 1,153 + 83 (3.3) | 580 + 77 (4.6) |
| Every value, again | 577 + 60 (1.1) | 3,107 + 173 (1.2) | 700 + 50 (3.6) |

I had expected the second scan to be the cost, and planned to push its filter below the joins. It took 95 ms of `price_percentile`, and the first 538 ms:
each of 32 sampling units sent up to 63,000 bins. Fewer bins were the remedy. They widen an approximate answer by at most 0.4% on each side.

Bins were first numbered by the bits of distance + 2ⁿ. Those of different n do not nest, so a third round would have selected rows outside its bins.

## Text

A prefix is an interval of strings in byte order, and a longer one lies within a shorter one. That is all the selection needs, so `Binning` has two
implementations and the rounds are the same. The two ends of a bin give its common prefix, which a further round skips.

| Option | Verdict |
|---|---|
| The first 8 bytes as a number | Cannot divide values that share them, such as URLs. |
| Bins by the common prefix with an origin, as for numbers | The manifest has no bounds of text, so there is no origin. |
| Refuse past a number of values | The number is known only after the nodes have grouped every value. |
| A prefix whose length grows in each round | Chosen; the others were not built. |

`PercentileSelectionTest` has 300,000 rows. Hashes, UUIDs and printed numbers take at most 2 rounds there, and values with a common prefix of 80 characters at most 3.
I had expected 3 for everything. Where the bins at the ranks have common prefixes of different lengths it took 5, because one length serves all bins
and the shortest decides. A length per bin would need a range join instead of the semi-join. Times were not measured.

The price is the estimate of an approximate answer. It used to be the percentile of the seen values, and is now only right in its first 2 or 3 characters; both have open bounds.
So text keeps its values when the manifest proves that there are few, as for a column of a replicated table.

`OversizedQueryTest` expected a percentile of 10 billion strings to fail for memory. It now uses arrays, which still send every value.

## Not done

Arrays have no bin function. With split keys, the planner aggregates a percentile of per-customer values in two phases, grouped by value, which bypasses the histogram.
