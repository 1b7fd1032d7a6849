# Parameters ignored DateStyle

- **Found by** a model, testing independently.
- **Symptom.** Under DMY, the parameter 01/02/2024 was refused with the hint to set DateStyle; also over HTTP. The HTTP API also stored an unpaired surrogate as `?`.
- **Cause.** Both protocols parsed parameters without the date order, and so did the cast of a `varchar` parameter. Nothing checked that JSON text can be encoded.
- **Fix.** They use the session's `InputSettings`, and the binder converts a constant string. An unpaired surrogate is 22021.
- **Tests.** `PreparedStatementTest`, `HttpApiTest`, and the script `parameter_ignores_datestyle.py`.
- **Cost.** None.
