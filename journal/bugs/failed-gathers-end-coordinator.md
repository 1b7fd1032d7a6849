# One read-only role's failing gathers ended the coordinator

Found by a model, in a stress test of 0.4.0.

## How it showed

40 sessions of one role each selected 100,000 texts of 1.5 kB. The coordinator, with a heap of 1 GiB, exited with an `OutOfMemoryError`.

## Cause

A round released the charge for its encoded results when it ended, but `ResultLeases` referenced the round until the query ended. A gather that
had failed for memory kept its rows during its retry with exchanges, while other queries filled the pool again. Further copies were
reachable and not charged: the results of a range merge, the rows that waited for a decoder, the merged copy of a round's results, the executor of a
failed last wave, and the prefetched pages of a spooled result.

## Fix

A finished round leaves only the ids of its held results to the leases. Encoded rows are charged to their query until they are decoded, so decoding can wait
for memory. The merged copy and the pages are charged, and a failed wave drops its executor with its account. A revoked query that waits for the nodes now
fails at once; before, it kept its memory until its round ended.

The merged copy was missing from the first fix. The script passed without it, and `LiveHeapTest` found it.

## Test

`failed_gathers_end_coordinator.py`, and `LiveHeapTest`, which compares the live heap with the charged bytes.

## Cost

A gather counts twice in the pool during its final plan, as it does on the heap, so a large one is retried with exchanges sooner. `LargeResultQueue`
still counts 8 bytes for a text, because the manifest has no widths: such a burst gathers, fails and exchanges, instead of waiting.
