# Files deleted under a running node counted as a replica

- **Found by** a model, testing independently.
- **Symptom.** After `rm data/*.data` on one node, the cluster stayed "fully replicated". Replacing its partner's disk then lost all rows.
- **Cause.** The mappings stayed readable and passed their checksums, and a missing file counted as one whose change time is 0.
- **Fix.** A replica with a missing file is not reported, and compaction rewrites it from the mapping, which may be the last copy. Reads
  notice a missing file at once, and the maintenance thread looks every 5 s, also for the manifest.
- **Tests.** `LateDamageTest`, and the script `deleted_files_count_as_replica.py`.
- **Cost.** One `stat` per data file every 5 s.
