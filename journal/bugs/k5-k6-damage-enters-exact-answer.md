# Damage that passes a checksum enters exact answers

- **Found by** a model, testing independently, from limits that the documentation recorded.
- **Symptom.** Text that was changed by a multiple of the CRC polynomial, and a bit flipped in the page cache after its verification, each
  reached an exact answer. Two replicas that a comparison had found to differ in text both went on answering.
- **Cause.** A stream had 32 bits of checksum, and was verified whole, once. A difference between replicas was only logged.
- **Fix.**
  - When a comparison finds a difference, both nodes stop answering for the partition, and remember that across restarts
    (`DisputeResolver`). A replica that the load-time sums or a majority of replicas contradicts is dropped and refilled, and the other answers again.
    With two replicas and changed text, both keep their bytes and wait for the operator.
  - Each read verifies the pages of 8 KiB that it uses, before it uses them (`PageChecksums`). That covers streams, directories and deleted rows,
    in every storage format. It also covers a page that was evicted and read back damaged between two searches for evicted pages.
  - New streams have a CRC-32 beside their CRC-32C (`WideChecksum`).
  - The last stage of a range merge read replicated tables outside `readSnapshots`, so it skipped the check of change times too.
- **Tests.** `MemoryDamageTest` (all three cases fail without the fix), `RepairScenarioTest` and `ReplicaStoreTest`.
- **Replaced script.** `k5_k6_damage_enters_exact_answer.py` looked for its second value in the data files at once. A node that finds the first damage may have
  deleted them and not yet copied them again, so the script ended as "not tested" in one run and passed in another. `undetected_damage_enters_exact_answer.py` adds one `cluster wait`.
  A model that had not written it found it as strict: it shows both bugs on bb043029, and the node logs both detections.
- **Cost.** A disputed partition is missing for all its tables, and is scanned every 20 s or with a tenth of a core. Every query computes
  a CRC-32C of the bytes that it reads. The page checksums take 12 bytes of heap for each page of the streams in use. The pricing mix takes 10% more CPU than
  on bb043029, with all fixes up to e91486a1: its ratio to DuckDB fell from 3.92 (3.80 to 4.03) to 3.55 (3.39 to 3.58). Those are three alternating runs on an idle AMD EPYC of
  `taskset -c 0-3 bin/cohash bench depth --lines 20000000 --batches 4 --partitions 1 --executions 1 --warm-up 4 --rounds 1`.

## Wrong guesses

- I first left the bit flip open, because checksums per block seemed to need a new format and a rewrite of all data. They need neither. The node
  computes them in the heap just before it verifies the stored checksum, which then vouches for them.
- Verifying the used pages at the end of a read would leave no window, but workers share hash tables and decoded columns before their read ends.

## What no checksum can find

- A program that can write the file can match any stored checksum, 64 bits or more. Only the comparison with the peer finds that. Random
  damage passes once in 2^64 times, or 2^32 for runs that an earlier release wrote, until compaction rewrites them.
- A bit that flips in the heap, in a register, or between a page's verification and its use by the same read.
