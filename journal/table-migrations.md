# Schema changes that read or change rows

## Problem
`CHECK`, `ALTER COLUMN TYPE`, `ADD COLUMN` with a default and `ADD PRIMARY KEY` failed with 0A000. Cohash takes no locks, so each must also be safe beside a concurrent batch.

## Decisions
Only the chosen options were built. PostgreSQL 15 produced the expected results of the scenario files.

| Question | Options | Choice |
|---|---|---|
| The default of a new column | A value that readers substitute where a segment lacks the column, or an `UPDATE` | An `UPDATE`. A substitute would be instant, but scans, compaction, statistics and bounds would all have to know it. |
| A new type or primary key | Convert in place, or copy into a new table that takes the name | A copy. Both can change the partition of a row. Privileges, comments and views refer to the name, and the checks of `DROP TABLE` protect concurrent batches. A referenced table cannot be copied alone. |
| A batch that commits before the change | Check its rows at the commit, or fail the change | Fail, by the existing rule for a transaction that reads and alters a table. |
| A batch that commits after the change | Check its rows, or fail it | Fail. `Table.ruleVersion` counts new rules, and the commit compares it with the one that the batch was bound against. |
| Where a `CHECK` is evaluated | In each load path, in a filter, or in an output of the write's plan | In an output, which covers writes on the nodes. The planner may move a filter below the statement's own conditions. `COPY` has no plan, and evaluates the same expression on each page. |

## Remaining work, in order
1. Widening a `varchar` or `numeric` without a copy, which would also work on a referenced table.
2. Type changes under a view that does not read the column. Views record no columns.
3. A stored default for existing rows, so that `ADD COLUMN` is instant.
4. Adding and dropping foreign keys, and `CHECK` in temporary tables.
5. Errors about the rows of a copy name the table `cohash_rewrite_N`. A `CHECK` is read again with the new types, where PostgreSQL keeps the types of its literals.
6. A child table that is created beside a copy of its parent fails with `42P01`, and should with `40001`.
