# SET ROLE reads a version from before the membership

- **Found by** a model, testing independently.
- **Symptom.** A new member of a group ran `SET ROLE`, pinned an earlier version, and read values that were masked before it joined.
- **Cause.** `PinnedAccessCheck` knew only the current role, which did have access then.
- **Fix.** The login role must have been able to assume that role at the pinned version, or to read the whole table itself.
- **Test.** `set_role_reads_masked_version.py`.
- **Cost.** None.
