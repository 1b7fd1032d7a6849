# An interval with a space after a sign was refused

- **Found by** a model, testing independently.
- **Symptom.** `interval '1 month - 1 day'` and `interval 'P0001-02-03T04:05:06'` got `22007`. PostgreSQL reads both.
- **Cause.** The patterns of `IntervalText` had neither form.
- **Fix.** A sign is joined to its number first, and ISO 8601's alternative form has a pattern.
- **Left as it is.** A repeated unit, as in `1 year 1 year`, is added up, where PostgreSQL refuses it. Refusing it would break stored views.
- **Tests.** `interval_refuses_detached_sign.py`, and the scenario `interval_literals`.
