# Through PgBouncer, a JDBC client took another client's date order

- **Found by** a model, testing the fix for the [shell's time zone](pooled-shell-takes-machine-time-zone.md).
- **Symptom.** One shell session stored `'01/02/2027'` as January 2, and after another client's `SET DateStyle` as February 1.
- **Cause.** The driver starts with `DateStyle=ISO`, which PgBouncer applies by `SET` before each transaction. As in PostgreSQL, that keeps the current field order, which was the other client's.
- **Fix.** The statement in PgBouncer's exact spelling, `SET DateStyle='ISO'`, restores the initial value, as the driver's startup value does.
- **What failed.** `RESET DateStyle` in the shell: it changes no value, so PgBouncer is told of none. Resetting at every bare `ISO` would differ from PostgreSQL for all clients.
- **Tests.** The script `pooled_shell_inherits_date_order.py`, with PgBouncer 1.18.
- **Cost.** A person who types that spelling also gets the initial order.
