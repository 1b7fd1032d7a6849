# One shown group kept the allowance of all in five more ways

- **Found by** a model, testing independently.
- **Symptom.** `sum(amount) - budget` with a nullable budget, two forms of `CASE`, `lag(total, 199)` and a `LIMIT` after a tied comparison covered in 9 to 16 of 30 samples.
- **Cause.** Only one group had an interval, but all groups shared the risk of an unseen customer.
- **Fix.** Nothing is shared if an estimate is combined with a nullable key or extreme, or with a `CASE` on a key, or under a `lag` or `lead` by more than one row. A `LIMIT` whose first key is a comparison counts as one by known values. A first version took every key for nullable, which would have widened a total times a `NOT NULL` price.
- **Tests.** `nullable_operand_shares_allowance`.
- **Cost.** Above 1.6% missing, every group of such a query gets the allowance of a lone total. That includes `lag(total, 12)`.
