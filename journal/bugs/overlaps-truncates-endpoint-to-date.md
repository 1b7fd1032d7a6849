# `OVERLAPS` truncated an endpoint to a date

- **Found by** a model, testing independently.
- **Symptom.** Two `date` columns against two literals with a time of day lost that time.
- **Cause.** The endpoints were unified as the results of a `CASE` are. PostgreSQL has overloads for `time`, `timestamp` and `timestamptz`, and none for `date`.
- **Fix.** Cohash has the same twelve overloads. That also adds an interval to a date in the session's time zone, and types an untyped start.
- **Tests.** `overlaps_truncates_endpoint_to_date`, and the scenario `calls_resolve_as_in_postgresql`.
