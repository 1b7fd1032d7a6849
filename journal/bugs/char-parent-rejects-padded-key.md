# A varchar foreign key to a char(n) key refuses a padded value (open)

- **Found by** a model, testing independently.
- **Symptom.** `'B1  '`, read from a `char(4)` primary key, fails with 23503 in a `varchar` column that references it. PostgreSQL stores it. Nothing is lost.
- **Cause.** Keys are hashed and compared as stored, and only `char` drops its padding.
- **Why it is open.** Routing, key checks, the stored join index and its use in the engine would all have to trim such a key, and that was not attempted.
  A colocated child may not even store the column: where `TableLayout.canOmitKey` holds, it reads the parent's key, so keeping the spaces changes the layout of existing tables.
  Trimming only in the key check would let the parent be deleted, since `ReferenceSearch` compares stored values.
  Trimming the value on write would be simple, but would change it silently. A `char(n)` child column, or `rtrim`, avoids the error.
- **Test.** The script `char_parent_rejects_padded_key.py`, which fails.
