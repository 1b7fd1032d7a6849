# Another role's rows were acknowledged as a resend

- **Found by** a model, testing independently.
- **Symptom.** Two roles ran `INSERT ... VALUES (current_user, 100)` under one batch id. The second got "already committed", and its row was not stored.
- **Cause.** Equal statements matched, whatever role ran them. So did a default of `current_user`, and a view that filters by it.
- **Fix.** The binder reports when a write reads the role's name, its privileges or a system table. The batch id then stores a hash of its roles, which a resend must match.
  The search path in the digests omits the schemas that the role may not use, as name resolution does.
- **Missed at first.** Another model found that `current_schema()` and the value of `current_setting` were not compared, and a function's name resolves by the path too. A batch id now stores a hash of each that a write has read.
  It also found that the fix for [prepared literals](prepared-literal-is-read-again.md) had left their time zone out of the request digest.
- **Rejected.** Always comparing the role. It refuses a true resend after the loader's credentials were replaced, and a client that then takes a new id stores its rows twice.
- **Tests.** The scripts `batch_digest_ignores_role.py`, `batch_digest_ignores_current_schema.py` and `batch_digest_ignores_prepared_time_zone.py`, and `ResendTest`.
- **Cost.** Up to 16 more characters per batch id, and 26 for each setting that it reads. An id of an earlier release has no role, and matches as before.
