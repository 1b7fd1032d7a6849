# A varchar foreign key to a char(n) key refused a padded value

- **Found by** a model, testing independently.
- **Symptom.** `'B1  '`, read from a `char(4)` primary key, failed with 23503 in a `varchar` or `text` column that references it. PostgreSQL stores it.
- **Cause.** Keys were hashed and compared as stored, and only `char` drops its padding.
- **Fix.** `KeyPadding` names the columns of such a key. Routing, key checks, the join index, the search for referencing rows, conflict ranges and families use their trimmed values, on both write paths.
  No hash function changed, so every stored row keeps its partition.
- **Storage.** A child that is sorted by parent reads its key from the parent. A segment with a padded value now stores the key, and readers accept a table with both kinds of segment.
- **Queries.** Unequal values can now have one parent. So such a column no longer stands for the parent's key: not in join elimination, partition pruning, joins by ordinal, or the domain of a group.
- **Rejected.** Trimming the value on write would change it silently. Trimming in the hash would move stored rows.
- **Cost.** For such keys only, also without padded values: a join of a `text` child with its parent is broadcast or exchanged, and a filter or grouping by the key reads every partition.
  A `char(n)` child column has none of these costs.
- **Tests.** The scenarios `padded_foreign_keys.test` and `node_write_padded_foreign_keys.test`, `char_parent_rejects_padded_key.py` and `padded_key_joins_earlier_rows.py`.
