# Prepared statements, samples and WITH before a write

## Problem
Scripts written for PostgreSQL failed on `PREPARE`, `SELECT INTO`, `WITH` before a write, `OVERLAPS`, `TABLESAMPLE` and `hashtext`.

## Decisions
Only the chosen options were built, and none was timed. PostgreSQL 15 produced the expected results of the scenario files.

| Question | Options | Choice |
|---|---|---|
| Where `PREPARE` keeps a statement | In the session, or with the protocol's prepared statements | With the protocol's. They share one namespace in PostgreSQL, and already have a count limit, memory accounting, `DEALLOCATE` and `DISCARD ALL`. The HTTP API therefore has no `PREPARE`. |
| The grammar of `WITH` before a write | A clause in each statement, or writes as an alternative of `query` | An alternative of `query`. Otherwise prediction reads the whole `WITH` clause of every query before it parses it. |
| The rows of `TABLESAMPLE` | A random generator in the scan, or a seeded hash of the key | A hash. Replicas compact independently, so their row order differs, and a hedged or repeated scan must select the same rows. It reads the whole table, and hashes boxed values. |
| The identity of a row, for `random()` and samples | All its values, or a key that is derived from the plan | A key. The first version hashed the values, so equal rows were sampled together: a table of five distinct values gave groups of all rows or none. Primary keys and grouping keys now pass through the plan, and other rows get an ordinal among equal rows. |
| The hash | Jenkins's hash of the text, or SipHash with a secret seed | SipHash. The key may be a column that the role cannot read, so `EXPLAIN` omits the seed, and `REPEATABLE`, which chooses it, needs the privilege. |

A SQL function is stored in its schema, and has no owner or privileges of its own. That needs no changes to `DROP ROLE`, `REASSIGN OWNED` or the
merging of roles in a restore, and no role can plant a function in a shared schema. Its body cannot read tables, because a view records the relations of its own text only.
A body first found its callees by the stored search path at each call. A test showed that the owner of an earlier schema on that path could then plant one, and read
a column that a view masks. So a function records its callees, as a view does. The cost is that a schema whose functions call each other cannot be renamed.

A `time` is stored as its output text, as a `uuid` is. The byte order of that text is the order of the values, so sorting, grouping, joins and
storage needed no change. Microseconds in a long would compute faster and have bounds, but every kernel that tests for a temporal type would have to know them.

## Remaining work, in order
1. Overloaded functions, and function bodies with queries.
2. The schema changes that [table-migrations.md](table-migrations.md) lists.
3. [Padded foreign keys](bugs/char-parent-rejects-padded-key.md).
4. A vector kernel for the sample's hash, and `SYSTEM` samples that skip buckets.
5. `EXPLAIN EXECUTE`, `CREATE TABLE AS EXECUTE` and `pg_prepared_statements`.
