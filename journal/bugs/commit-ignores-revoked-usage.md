# A commit ignores a revoked USAGE

- **Found by** a model, testing independently.
- **Symptom.** A role's `DELETE` committed after its `USAGE` on the schema had been revoked.
- **Cause.** The binder called the authorizer directly for schemas, functions, reads and a new owner's `CREATE`, so the commit never learned of those requirements.
- **Fix.** They are all recorded, also for names that the search path resolves, and for what a view reads as its owner. Queries that write nothing still do not fail a commit.
- **Tests.** `commit_ignores_revoked_usage.py`, `commit_checks_every_requirement.test`.
- **Cost.** The commit of a role other than `admin` has a check for each column that its writes read.
