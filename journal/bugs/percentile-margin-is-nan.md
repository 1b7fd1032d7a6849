# A percentile had its estimate as its lower bound

- **Found by** a model, testing independently.
- **Symptom.** Over an outer self-join with a split key, a median was `[estimate, NULL]`, and 15 of 30 intervals missed at 50%.
- **Cause.** Nothing bounds the unseen rows of that join, so the margin of the rank was NaN. No row reached that rank, and the seen percentile remained as the bound.
- **Fix.** `QuantileBounder` takes such a margin as infinite.
- **Test.** `DerivedCertaintyTest`, `split_key_percentile_lower_bound.py`.
