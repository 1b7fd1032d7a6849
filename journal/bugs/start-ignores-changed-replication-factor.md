# `cluster start` compared the replication factor with that of the creation

- **Found by** a model, reading the code.
- **Symptom.** After `ALTER SYSTEM SET cohash.replication_factor = 3`, the option was refused with 3 and accepted with 2.
- **Cause.** The launcher's file does not see changes by SQL.
- **Fix.** The option is compared with the running cluster. On a mismatch, the command stops the processes that it has started.
- **Test.** `start_ignores_changed_replication_factor.py`
- **Cost.** The error comes after the start, not before it.
