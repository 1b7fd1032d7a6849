# A filtered sum covers 92.5% on one seed (open)

- **Found by** a model, running the coverage sweep on a new seed.
- **Symptom.** `SELECT sum(balance) FROM entries WHERE balance > 0` covers in 92.5% of 1,020 answers with 50% of the data. Seed 401 passes.
- **Cause.** Not established. The result is the same before and after 5a411f83. The shortfall from 93% is under one standard error, and that from 95% is over three.
- **Test.** `system-tests/sweep-coverage scripts --seed 411 --draws 30 --queries 'sparse_child_table/10'` fails. CI does not run it.
