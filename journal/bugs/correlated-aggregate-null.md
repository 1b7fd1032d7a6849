# NOT IN and ALL ignored a NULL outer value above a correlated aggregate

- **Found by** a model, testing independently.
- **Symptom.** A guest order passed `HAVING o.customer_id NOT IN (...)`.
- **Cause.** An aggregate without keys kept the fact that the filter below it rejects a NULL outer value, although it has a row for empty input too.
- **Fix.** `PropertyDeriver` drops all facts about NULLs there.
- **Tests.** `subqueries.test`, and the script `correlated_aggregate_null.py`.
- **Cost.** None.
