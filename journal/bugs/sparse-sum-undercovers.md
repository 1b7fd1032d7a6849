# A filtered sum covered 92.5% on one seed (chance, no defect)

- **Found by** a model, running the coverage sweep on a new seed.
- **Symptom.** `SELECT sum(balance) FROM entries WHERE balance > 0` covers in 92.5% of 1,020 answers with 50% of the data.
- **Cause.** Those samples. On the same data, the same random sequence covers 95.2% in 20,000 draws, and 95.2% in 40,800 (standard error 0.1%).
  Its first 1,020 draws have 77 misses, and the next 39 blocks of that size 32 to 65. An ideal interval, whose half-width is the 95th percentile of all 40,800 errors, misses 79 of the first 1,020.
- **Fix.** None, at no cost in width: the half-width is 1.01 times the true error. Only an interval wider than a correct one would pass on these draws.
  The sweep's criterion is unchanged too, so it still fails there with `--draws 30`.
- **Check.** `system-tests/sweep-coverage scripts --seed 411 --draws 20000 --percents 50 --all --queries 'sparse_child_table/10'`.
