# A window over long texts failed for memory, although it could spill

Found by a model, in a review of the exchange tests.

## How it showed

`lag(body, 400)` over 12,000 texts of 20 KB got `54000` on three nodes with heaps of 512 MiB.

## Cause

The planner counts 32 bytes for a text, so it chose three ranges of 80 MB, sampled whole texts as keys, and broadcast 800 edge rows of each range.
And a buffer that is cleared to bound its memory kept up to 4,096 strings in its `TextInterner`, which was 80 MB in each spill buffer.

## Fix

The attempt that follows a failure for size measures the mean length of the texts in a sample (`TextSampler`), and chooses the range count by it. Its key samples have the first 1,000 characters of each text.
If the edge rows would exceed 4 MiB, the window partition stays on one node, and spills. A cleared `TextInterner` keeps at most 2 MiB.

The plan in [exchanges.md](../exchanges.md) named only the sizes. With those fixed the script still failed, and a stack trace of the request that waited showed the interner.

## Test

`long_values_exceed_exchange_memory.py`. Eight further windows, joins and groupings over 48,000 such texts were answered in one run by hand.
A subquery with `ORDER BY body OFFSET 5000` over them still gets `54000`, since its remaining rows are gathered on the coordinator.

## Cost

That attempt runs one more sample for each exchange with texts. Keys that agree in their first 1,000 characters are not spread over ranges. The first attempt still fails before it.
