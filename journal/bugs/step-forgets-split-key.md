# A step of a batch forgot that an earlier one had split a key

- **Found by** a model, testing independently, within minutes of reading the code. It was never released.
- **Symptom.** Two large insertions into a child table without a primary key duplicated a root row in every partition. Dropping a staging table in its own transaction committed a batch that 15 of 16 partitions could not apply.
- **Cause.** Rows of a child can split a key, which writes the root table. Two optimizations assumed that a step writes only the tables that it names: later steps skipped it if it only appended rows without keys, and `DROP TABLE` discarded it. `RandomWriteTest` has no `DROP TABLE`, and did not reach the other case.
- **Fix.** The write set of such a step includes the root. Only the last steps of a batch can be discarded. A step that is staged again makes all later ones route their rows again; no test covers that.
- **Tests.** `second_step_forgets_split_key.py`, `dropped_step_forgets_split_key.py`.
