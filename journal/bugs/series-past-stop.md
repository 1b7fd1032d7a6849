# generate_series returned a value past its end

- **Found by** a model, testing independently.
- **Symptom.** `generate_series(0, 200.00, 200.00 / 3)` had a fourth row.
- **Cause.** The row count was the floor of a quotient that had been rounded up.
- **Fix.** It is an exact integer division, as in `div`.
- **Tests.** `postgres_semantics.test`, and the script `series_past_stop.py`.
- **Cost.** None.
