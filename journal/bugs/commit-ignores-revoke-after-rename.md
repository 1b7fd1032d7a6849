# A commit ignores a REVOKE if the relation was also renamed

- **Found by** a model, testing the fix for [a revoked USAGE](commit-ignores-revoked-usage.md).
- **Symptom.** An open `INSERT ... SELECT` committed although its source was revoked, if that table was renamed too.
- **Cause.** The requirement named the relation, and the authorizer accepts one about a name that the catalog lacks. For a written table, another check reports the rename.
- **Fix.** A read is recorded with the relation's id (`ReadById`). Failing the commit for any missing name would have refused transactions whose source was merely renamed or dropped.
- **What remains.** A source that is revoked and then dropped leaves nothing to check.
- **Tests.** `commit_ignores_revoke_after_rename.py`, `commit_checks_reads_after_rename.test`.
- **Cost.** A new kind of requirement in format 5.
