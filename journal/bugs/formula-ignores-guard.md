# A formula of totals ignored NULLIF and CASE, or failed on them

- **Found by** a model, testing independently.
- **Symptom.** At 50%, `count(*) - nullif(count(factor), 0)` was 5,000 with zero width, for a true NULL. `CASE WHEN store_id = 0 THEN NULL ELSE sum(amount) END / count(*)` was `XX000`, also on a healthy cluster.
- **Cause.** `SmoothFunction` linearizes a formula without its guards. That estimate also replaced a value that is certainly NULL, and the literal of a `coalesce` around a guard. The variables of a guard were taken for totals.
- **Fix.** A certain NULL keeps its estimate. A `coalesce` around a guard, and a guard that reads anything but totals, are bounded through their operands.
  That left a count of such formulas at `9 [8, 10]` for a true 0, since replicates use the linearized values. So a formula with a guard outside a divisor is no longer linearized as a whole.
- **Test.** `DerivedCertaintyTest`, `guarded_formula_has_zero_width.py`, `guarded_total_internal_error.py`.
