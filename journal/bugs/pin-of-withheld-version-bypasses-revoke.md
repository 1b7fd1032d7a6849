# Pinning the next version bypasses a REVOKE

- **Found by** a model, testing independently.
- **Symptom.** One transaction revoked `SELECT` and loaded many rows. A role that kept pinning the next version read one of them.
- **Cause.** While a batch is withheld, statements are bound in the catalog before it, but a pin could name the withheld version.
- **Fix.** A pin above the version that the statement has read fails with `22023`. That also covers a batch which commits between binding and planning.
- **Test.** `pin_of_withheld_version_bypasses_revoke.py`.
- **Cost.** None: a batch is acknowledged only once it is visible.
