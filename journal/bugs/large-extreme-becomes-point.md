# An extreme of a huge expression has zero width at a wrong value (open)

- **Found by** a model, testing independently.
- **Symptom.** `max(4e18 + id) - min(4e18 + id)` on `bigint` is `1995 [1995, 1995]` for a true 1,998, in most answers at 50%.
- **Cause, inferred.** The expression's range is not rounded outward, so the seen extreme and the unseen bound are one double, which `BoundedValue.isPoint` takes for a proof.
  [The fix for sums](large-sum-has-zero-width.md) separates the ends only there.
- **Why it is open.** Not attempted.
- **Test.** The script, which is expected to fail.
