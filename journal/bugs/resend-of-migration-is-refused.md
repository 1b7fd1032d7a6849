# The resend of a batch with a migration got 23505

- **Found by** a model, testing independently.
- **Symptom.** A batch had `ADD COLUMN ... DEFAULT` or `ALTER COLUMN TYPE`, and an `INSERT`. A resend without the `ALTER TABLE`, or with its rows in another order, was refused.
- **Cause.** The statement's internal `UPDATE` or copy was a term of the row digest, which a resend does not repeat. The copy was also keyed by its name, and the resend's table by its id.
- **Fix.** The schema digest alone covers an `ALTER TABLE`, and a copy [keeps its key](resume-after-altering-column-type.md). The resend of a batch that 0.4.0 stored is still digested as it was then.
- **Tests.** The scripts `resend_of_migration_is_refused.py` and `resend_after_upgrade_is_recognized.py`, and `ResendTest`.
- **Not changed.** Rows that precede the batch's own `ADD COLUMN ... DEFAULT` get that default in a resend, and so match only if all statements are the same.
  The digest cannot tell them from rows with an explicit NULL.
