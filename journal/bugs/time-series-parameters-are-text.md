# Parameters of a series of timestamps were taken for text

- **Found by** a model, testing independently.
- **Symptom.** `generate_series($1, $2, interval '1 month')` failed with 42804.
- **Cause.** The binder returned at the first NULL argument. While types are inferred every parameter is NULL, so the later ones got no type.
- **Fix.** It converts all arguments first.
- **Tests.** `BinderTest`, and the script `time_series_parameters_are_text.py`.
- **Cost.** None.
