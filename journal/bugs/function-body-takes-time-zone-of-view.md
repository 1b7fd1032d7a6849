# A function's body took the time zone of the view that called it

- **Found by** a model, testing independently.
- **Symptom.** A body in `AS '...'` with a `timestamptz` literal counted 19 rows in a direct call, and 24 through a view.
- **Cause.** Such a body stores no settings, and `Coercer` took that to mean those of the enclosing view or function.
- **Fix.** It means the session's.
- **Tests.** `function_body_takes_time_zone_of_view`, and the scenario `calls_resolve_as_in_postgresql`, for `DateStyle` and a calling function.
