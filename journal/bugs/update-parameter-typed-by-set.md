# UPDATE skipped rows when SET and WHERE shared a parameter

- **Found by** a model, testing independently.
- **Symptom.** In `SET invoice_date = $1 WHERE order_time <= $1`, the parameter was a `date`, so the cutoff was midnight.
- **Cause and fix.** See [shared-parameter-takes-first-type.md](shared-parameter-takes-first-type.md).
- **Tests.** `update_parameter_typed_by_set.py`, `BinderTest`.
