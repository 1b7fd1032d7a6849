# Another role's rows were acknowledged as a resend

- **Found by** a model, testing independently.
- **Symptom.** Two roles ran `INSERT ... VALUES (current_user, 100)` under one batch id. The second got "already committed", and its row was not stored.
- **Cause.** Equal statements matched, whatever role ran them. So did a default of `current_user`, and a view that filters by it.
- **Fix.** The binder reports when a write reads the role's name, its privileges, a setting or a system table. The batch id then stores a hash of its roles, which a resend must match.
  The search path in the digests omits the schemas that the role may not use, as name resolution does.
- **Rejected.** Always comparing the role. It refuses a true resend after the loader's credentials were replaced, and a client that then takes a new id stores its rows twice.
- **Tests.** The script `batch_digest_ignores_role.py`, and `ResendTest`.
- **Cost.** Up to 16 more characters per batch id. An id of an earlier release has no role, and matches as before.
