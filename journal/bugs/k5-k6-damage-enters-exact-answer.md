# Damage that passes a checksum enters exact answers

- **Found by** a model, testing independently, from limits that the documentation recorded. **Fixed in part; the script still fails.**
- **Symptom.** Text that was changed by a multiple of the CRC polynomial, and a bit flipped in the page cache after its verification, each
  reached an exact answer. Two replicas that a comparison had found to differ in text both went on answering.
- **Fixed.** When a comparison finds a difference, both nodes stop answering for the partition, and remember that across restarts
  (`DisputeResolver`). A replica that the load-time sums or a majority of replicas contradicts is dropped and refilled, and the other answers again.
  With two replicas and changed text, both keep their bytes and wait for the operator.
- **Tests.** `RepairScenarioTest` and `ReplicaStoreTest`.
- **Cost.** A disputed partition is missing for all its tables, and is scanned every 20 s or with a tenth of a core.

## What remains, and why

| Damage | Why it is read until a comparison or the scrub reaches it |
|---|---|
| A change that keeps the CRC-32C | Random damage does so once in 2^32 times. Any stored checksum can be matched by a program that writes the file on purpose, and the script's peer is paused, so nothing on the node can tell. A wider checksum would pass the script and change the format of every stream, without closing that. |
| A flip in memory after verification | Checksums cover whole streams. Verifying each in every query costs 0.12 ns a byte ([measured](../damage-after-first-use.md)), so a query that reads one bucket or one month would pay for the whole column, and miss its deadline. It would still leave the time between the check and the use, and flips in the heap. Checksums per block would bound that cost, but need a new format and a rewrite of all data; that was not attempted. ECC memory is the remedy. |
