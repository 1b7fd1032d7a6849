# A final plan that no sample shortens is refused

**This bug is open.**

- **Found by** a model, while fixing [slow final plans](k2-final-plan-many-groups.md), whose last item shows why no fallback can answer it.
- **Symptom.** Two gathered rows, joined with 10^12 generated ones, fail with 53000 although every partition responded.
- **Measured.** With series of 400 rows, the 128 million comparisons take 0.97 s on a coordinator with 4 cores. At that rate the script's 2 × 10^12 take over four hours, for a deadline of 10 s.
- **Why no system meets every such deadline.** The script's predicate could be counted in closed form, but SQL allows any other, such as `md5((n + a)::text || (b * c)::text) < '8'`. Its exact count takes
  on the order of 10^12 hashes, whichever partitions respond. An estimate would need a sample of the generated rows, which is not one of partitions: the label would state all of them and all of their buckets.
  Even that fails for one costly row, or for a recursion whose steps depend on each other.
- **Proof for any kind of sample.** Treat the predicate as a function that can only be evaluated, as for a hash, and let the deadline allow *k* evaluations among *N* rows. Compare a predicate that no row satisfies with one that *m* random rows satisfy.
  An execution meets one of those with a probability of at most *km*/*N*, and otherwise answers alike for both. With the measured rate, *k*/*N* is under 1/1,500, so a count of 0 and one of 100 get the same answer in over 93% of the runs.
  That answer is neither exact nor an estimate of both. Only bounds without a value remain, which only disguise the refusal. The proof does not cover the script's own predicate, which has a closed form.
- **Not tried:** sampling generated rows, which would answer this script but needs a new kind of estimate and label.
- **Test.** `final_plan_without_sample.py`, expected to fail.
