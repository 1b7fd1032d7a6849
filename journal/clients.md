# Third-party clients

## The problem
psql and pgjdbc worked, but most other clients failed somewhere. Tests were written with the real programs
(`system-tests/src/test/resources/clients`), and 21 of the first 23 failed; ADBC's three failed on a missing Python
module before they reached the server. A client stops at its first failure, so the known failures were about half:

| Client | Known | Found behind it |
|---|---|---|
| asyncpg | `CLOSE ALL`, binary COPY, a recursive query | The recursion is correlated. It needs `set_config('jit', ...)`. Its type lookup recursed forever, because `oid[]` arrived as `int8[]`, a type that it must look up. |
| ADBC | `typreceive`, binary COPY | It compares `typreceive` with 0, so `regproc` became an object reference like `regclass`. |
| ibis | `pg_my_temp_schema()`, temporary views | Named cursors, which psycopg describes as portals. |
| pgcli | Completion | A subquery as the argument of `unnest`; `'pg_catalog.trigger'::regtype`; `proargdefaults`. |
| psqlODBC | `statistics()` crashes | It decodes `indkey` by its type id, which must be `int2vector`. It sets a savepoint before every statement. |
| pandas | `CREATE INDEX` | Nothing |
| libpq 18 | Cancel over TLS, channel binding | Nothing; a cancel connection now ends with `close_notify`. |
| Superset | `pg_backend_pid()` | Nothing |

## Recursive queries
| Option | Assessment |
|---|---|
| Recognize asyncpg's query text | A special case that its next release breaks. Not built. |
| A fixpoint plan node | Every planner rule and the estimator would need a case, and a recursion over a sample has no interval. Not built. |
| Run the steps while binding, each as an ordinary exact query, and give the plan constant rows | Chosen. No later stage knows of recursion. |

1,000 steps of one row took 1.4 s on a cold coordinator and then 0.6 s, on a busy machine. A correlated recursion runs once for
all values of its outer columns, which become a key of its rows. Steps are exact, so in `best_effort` mode
they cannot read partitions: the query would work until the first outage, and then break its promise to answer.

## Cursors
A cursor is a portal, as in PostgreSQL: psycopg describes a cursor as a portal, and asyncpg sends `MOVE` for a portal.
`DECLARE` runs the whole query, since a label is known only at the end, and so every fetched row has the same one.
2,000 random message sequences with cursors differed from PostgreSQL 15 in four, all unrelated to cursors: a `COMMIT` or `ROLLBACK` bound
before a failure could still end the transaction. None differs now.

## Savepoints
Undoing part of a batch would need snapshots of its spool, key indexes and digest at each of psqlODBC's statements.
Instead a savepoint records a counter of the writes that began, and an error keeps the batch while some savepoint has the
current count. Failed queries, and writes that fail to bind, can then be rolled back alone. A constraint violation
after other writes still fails the transaction; psqlODBC reports that, and later statements fail.

## uuid
It is stored as its canonical text, whose byte order is that of the values, so storage and the engine needed no new
encoding. That takes 36 bytes where 16 would do. The binder treats it as a type of its own.

## mode()
It is a count per group and value, ranked, and joined to the groups. A new aggregate in the engine would
read the input once instead of twice, but would need its own partial results and intervals.

The first version matched PostgreSQL in every exact test. On a 20% sample, the mode of `order_date` returned 1,096 rows marked
`present`. The cause was older than `mode()`: a join trusted that `LIMIT 1` or `row_number() = 1` makes its input
unique, which holds for the true rows but not for the possible ones. `JoinBounder` no longer does, and `mode()` aggregates its
candidates into one row. For seven expressions and 30 samples of 20% each, the true mode was within the bounds, or the row
was `uncertain`, in 660 of 660 rows. Near ties give the column's whole range, or open bounds.

## Left as it is
asyncpg's `copy_records_to_table` without `columns`, and ibis, expect `SELECT` to return only its own columns. Both raise an error
in `best_effort` mode. Neither sends an `application_name`, and dropping the label for queries that look like theirs would hide estimates.
