# The shell used its machine's time zone

Found by a model, testing independently.

**Symptom.** A count by date differed from that of every other client of the role.

**Cause.** The JDBC driver always sends the JVM's zone as a startup parameter, which overrides the role's default.

**Fix.** The server ignores that parameter from the application `cohash sql`.

**What was tried.** Setting the role's zone after connecting would leave `RESET TimeZone` wrong.

**Test.** `shell_overrides_time_zone.py`; `SqlShellTest.usesTheTimeZoneOfTheRole`.

**Cost.** Scripts that relied on the machine's zone need `SET TimeZone`.
