# A role that got LOGIN read a version from before it

- **Found by** a model, testing the check of earlier load versions.
- **Symptom.** A role had `SELECT`, but not `LOGIN` or `CONNECT`, while a value was masked. Once it could log in, it pinned the earlier version.
- **Cause.** The check compared only the privileges on relations.
- **Fix.** The role that logged in must also have been able to connect at that version.
- **Test.** `PrivilegeTest.refusesAVersionFromBeforeTheRoleCouldConnect`.
- **Cost.** None.
