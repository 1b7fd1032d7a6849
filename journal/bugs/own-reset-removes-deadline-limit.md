# A role's RESET ALL removes a limit that an admin sets meanwhile

- **Found by** a model, testing independently.
- **Symptom.** The commit of a role's own `ALTER ROLE ... RESET ALL` removed a `cohash.max_deadline` that was set after the statement.
- **Cause.** Only the statement asked whether the role had a limit.
- **Fix.** That condition is a requirement, `NoDefault`, which the commit checks again.
- **Test.** `own_reset_removes_deadline_limit.py`.
- **Cost.** A new kind of requirement in format 5.
