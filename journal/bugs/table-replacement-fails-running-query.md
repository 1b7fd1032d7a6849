# Replacing a table failed the queries that were running

- **Found by** a model, testing independently.
- **Symptom.** During `DROP TABLE; CREATE TABLE; INSERT` in one transaction, a running query failed with 42P01, although the name always existed.
- **Cause.** A node refuses to read a dropped table in every version, because compaction removes its rows without changing the content id.
- **Fix.** `Session` binds and runs the query again if it fails with 42P01 and a table has been dropped since it began. The deadline still counts
  from the first start. A write that reads the replaced table still fails, and stores nothing.
- **Rejected.** Keeping the rows readable: a node that applies the query's version after the drop never has them, and `DROP TABLE` would free
  no disk for 15 minutes.
- **Test.** The script `table_replacement_fails_running_query.py`.
- **Cost.** The first attempt's time. One more read of the metadata for a query that names an unknown table.
