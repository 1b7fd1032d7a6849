# A resent INSERT with a recursive query got 23505

- **Found by** a model, testing independently.
- **Symptom.** An `INSERT` that appends the next five days to its own table failed as "committed with different rows" when it was resent.
- **Cause and fix.** The digest covered the rows of the recursion; that of the request now matches. See [resend-recursive-delete.md](resend-recursive-delete.md).
- **Test.** `resend_recursive_insert.py`.
