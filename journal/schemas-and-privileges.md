# Schemas and privileges

Every role could read every table, and nobody but an admin could keep one. The design follows PostgreSQL 15, whose results are the
expected ones in `roles.test`, `schemas.test` and `privileges.test`.

## Names

`RelationName` replaced the string in `Table` and `View`, so that the compiler would find every comparison. It missed one use: a row of
`cohash.split_keys` is a `List<?>`, which accepted the new type. The format fixtures caught that.

The first stored form was one string with a NUL between schema and name. That is ambiguous if an old name has a NUL, so it is an array now,
and a plain string reads as a name in `public`.

A view is stored as text. Storing the search path with it would let a later table of the same name capture it, which with the owner's
privileges is an escalation. Rewriting the text needs source positions in the syntax tree. So a view records what each name meant, and a move
updates that record. Its displayed text then has the old schema, which is why renaming a table under a view is still refused.

`DROP SCHEMA CASCADE` and `ALTER SCHEMA RENAME` are bound to ordinary drops and moves of tables. A single log command would have needed
its own copy of the checks that protect concurrent loads.

The digests of a batch cover the existing schemas of the search path, for statements that have an unqualified name, unless that is just `public`.
A model that tested the first version found both mistakes of it: the path was only in the request digest, so the same `INSERT ... SELECT` from another
schema matched by its row digest and was skipped; and it counted for every statement, so true resends were refused. Digesting what each name resolved to
fails too, since the first attempt may have dropped the table. A batch id therefore records [which schemas existed](bugs/resend-after-search-path-change.md).

## What a role without grants can read

PostgreSQL's answer, nothing, would break every script that creates a role and then queries. The earlier answer, everything, would make
`GRANT` do nothing until a membership is revoked. So `public` has a default privilege for `PUBLIC`, and other schemas are as in PostgreSQL.
A view or copy of restricted data in `public` would then publish it, so such a relation does not get that default.

## Where checks run

Access control lists are beside the tables in the catalog, not in them: commits compare table definitions, and a `GRANT` should not fail a load.
The binder checks a column when a name resolves to it. Checking the finished plan was rejected, because recursive queries run during binding.
A write's requirements go into its log entry, each with the number of catalog changes before it, since names change within a transaction.
The same checks run when the catalog changes under an open transaction, or its uncommitted `GRANT` would outlast a `REVOKE`.

## Estimates through a row filter

Hard bounds come from each partition's column ranges and sums, and unseen groups from referenced tables. Both describe hidden rows.
A query through a view that hides rows is therefore exact or fails. That gives up the deadline promise for such roles when partitions are missing.
A view that only filters one table [gets estimates](bugs/filtering-view-gets-no-estimate.md), with the allowances that hold for any rows.

Where only a referenced table is unreadable, the first version just named no unseen groups. A model that tested it spelled out a key from
`_groups_possibly_missing` alone, one `LIKE` prefix at a time. Such a query is now planned and estimated without its foreign keys. It also found that
a pinned load version undid a removal from a view's table of entitlements.

A condition such as `1 / (cost - 5) = 0` tests for a hidden value by failing, and the planner moves it below a view's join. The view is therefore
behind the planner's `OFFSET 0` barrier, which also blocks column pruning. It is removed when all conditions above it are comparisons.
The planner's own `ErrorAnalysis` was too generous for that: it counts `replace` as total, although a size limit can fail it.
The cost of the barrier has not been measured.

## Quotas

The manifest has row counts but no sizes, and only the log can decide between concurrent batches. So a quota counts rows.
A byte quota needs a size in each table's statistics.

## A role without a quorum

A cut-off coordinator cannot learn that a role was dropped. It serves stored roles for two minutes after its last contact with a majority,
which it polls every 5 s so that idle time does not count. The majority need not be verified: an operator must be able to work after a restore.
A restart begins a new period, since the time is not stored. Past the limit only `admin` gets estimates, which is availability given up for security.
