# The ranges of written keys had no total limit

- **Suspected by** a model, from reading. No cluster was run out of memory.
- **Cause.** A table of scattered keys keeps 131 kB of ranges, which `StateLimits` does not count. 10,000 such tables would take 1.3 GB.
- **Fix.** Above 32 MiB in all, a table that is written keeps one range.
- **Test.** `CommitHistoryTest`.
- **Cost.** Loads into those tables look up more keys.
