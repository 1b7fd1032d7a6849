# Pairs of one customer were scaled twice if the root keys had different names

- **Found by** a model that tested approximate answers on real processes.
- **Symptom.** A join of `returns (customer_id)` with the orders of `customers (id)` averaged 5 times the truth at a 20% sample.
- **Cause.** Column names decided whether two roots could hold the same customers. The placement hash ignores names, so any two rows with equal root keys are missing together.
- **Fix.** Every weighted join compares the hashes of both root keys, and those of earlier broadcasts. That now includes `EXISTS`, `NOT EXISTS` and the unmatched rows of an outer join.
- **Test.** `intervals/differently_named_key_scaled_twice` and `SampleKeyTest`.
- **Cost.** A broadcast that lacks its root key carries a 16-bit hash, in every query that may be approximate. The other input computes its hash, which can take a join with its ancestors, only if the broadcast is incomplete. A total over an input that cannot be hashed is now bounded also for unrelated names.
