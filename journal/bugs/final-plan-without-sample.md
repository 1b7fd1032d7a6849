# A final plan that no sample shortens is refused

**This bug is open.**

- **Found by** a model, while fixing [slow final plans](k2-final-plan-many-groups.md), whose last item shows why no fallback can answer it.
- **Symptom.** Two gathered rows, joined with 10^12 generated ones, fail with 53000 although every partition responded.
- **Why no system meets every such deadline.** The script's predicate could be counted in closed form, but SQL allows any other, such as `md5((n + a)::text || (b * c)::text) < '8'`. Its exact count takes
  on the order of 10^12 hashes, whichever partitions respond. An estimate would need a sample of the generated rows, which is not one of partitions: the label would state all of them and all of their buckets.
  Even that fails for one costly row, or for a recursion whose steps depend on each other.
- **Not tried:** sampling generated rows, which would answer this script but needs a new kind of estimate and label.
- **Test.** `final_plan_without_sample.py`, expected to fail.
