# A batch of many tables gets 54000 beside small inserts

- **Found by** a model, testing independently.
- **Symptom.** A transaction of 10,000 uuid keys in each of 30 tables failed with "the metadata change takes 4426313 bytes", once a feed had made it conflict three times.
- **Cause.** Our own [priority claim](bulk-load-starves-beside-small-inserts.md) put the key ranges of all tables, 147 kB each, into one log entry.
- **Fix.** A claim omits the ranges that it never compares. If the rest is still too large, it claims each such table whole (`CommitPriority`).
- **Test.** The script.
- **Cost.** Such a claim also delays batches with other keys in those tables, for one attempt.
