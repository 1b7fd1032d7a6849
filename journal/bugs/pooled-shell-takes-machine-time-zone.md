# Through PgBouncer, the shell ran in its machine's time zone

- **Found by** a model, testing independently.
- **Symptom.** With `TZ=Asia/Tokyo`, an exact answer had the wrong day, although the role's default was `America/New_York`.
- **Cause.** The driver always sends the machine's zone. The server ignored that only in a startup message, and PgBouncer passes it on by `SET`.
- **Fix.** The shell begins with `RESET TimeZone`. PgBouncer then tracks the value that the server reports.
- **Tests.** The script `pooled_shell_takes_machine_time_zone.py`.
- **Cost.** One more round trip when the shell starts.
