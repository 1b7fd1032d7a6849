# Small differences from PostgreSQL

- **Found by** a model, testing independently.
- **Tests.** `postgres_semantics.test`, `SqlParserTest`.
- **Cost.** A chain of predicates that PostgreSQL refuses needs parentheses.

| Symptom | Cause | Fix |
|---|---|---|
| The column of `FULL JOIN ... USING` was 42803 under `GROUP BY a.id, b.id` | It is a variable of its own | `Aggregation` replaces it by its definition |
| `a IS DISTINCT FROM b IS NULL` and chains of `BETWEEN`, `LIKE` and `IN` were accepted | The grammar gives them an associativity | 42601 |
| `extract(julian ...)` was 22023 | The field was unknown | 0A000, also for `timezone_hour` and `timezone_minute` |
| `to_char(..., 'TZ')` gave `CET` for the year 44 BC | Java has only a zone's current names | `LMT` before its first transition. Other discontinued names, such as `PMT`, remain a documented difference. |
| `DEFAULT VALUES`, `ONLY`, `AND CHAIN`, `FORCE_QUOTE *`, `COPY ... WHERE`, a bare predicate in `DEFAULT`, an interval as a time zone and `unnest(a, b)` were 42601 or 42883 | They were not listed as PostgreSQL syntax | 0A000 |
| `'10' / '2'` divided an interval, and `- '5'` was 42883 | Cohash has fewer overloads, so one seemed to be the only candidate | 42725 |

Other invalid expressions can still fail with another SQLSTATE than in PostgreSQL, mostly because the operands are checked in another order.
