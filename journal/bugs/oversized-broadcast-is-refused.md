# A query over a size limit is refused, although a sample would fit (open)

- **Found by** comparing the manual with the deadline promise; a model wrote the script.
- **Symptom.** A join that broadcasts 64 MB fails with `54000` in `best_effort` mode, although every partition responds. With `cohash.sample_percent = 25` it is answered.
- **Cause.** Only `53000` makes a query return its [fallback answer](../../docs/dispatch.md#the-fallback-answer). So the same holds for revoked memory, and for too many rows of split keys.
- **Why it is open.** The fallback would replace an error that says how to get the exact answer by an estimate from 1.25% of the partitions, at any deadline. It was not built.
- **Test.** The script `oversized_broadcast_is_refused.py` shows the limit of the broadcast only.
