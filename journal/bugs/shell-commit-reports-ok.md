# The shell printed "OK" for a COMMIT that rolled back

Found by a model, testing independently.

**Symptom.** No row was stored after a typing error inside the transaction.

**Cause.** The rollback shows only in the command tag, which JDBC hides.

**Fix.** `COMMIT` or `END` in a failed transaction prints an error. Quitting inside a transaction prints one too.

**Test.** `shell_commit_reports_ok.py`; `SqlShellTest.completesRecallsAndCancelsOnATerminal`.

**Cost.** None.
