# A temporary view read another table after a rename

A temporary view stored the qualified names of its relations. After a swap of two schemas it read the other schema's table, as an exact answer.

| Option | Verdict |
|---|---|
| Follow the rename, as PostgreSQL does | Permanent views had no ids to follow, and a view is stored as text, which names the columns. |
| Fail whenever the table id differs | It breaks released programs that drop and create a table under a temporary view. |
| Fail if a rename reassigned the name | Chosen. The view keeps the catalog of its creation, and `RenameDetector` compares it with the current one. |

The view reads another table only if the original was dropped and its replacement was created after the view. A permanent view was first identified by its text
and its relations, so a swap went undetected if both views were also redefined (`temporary_view_reads_redefined_view.test`). Views now have ids.
They are random, since a counter would need a reservation in the log for each view of a transaction.

The digest of a batch had the same defect: it covered a temporary view's text, but not the schemas in which its names were found.
