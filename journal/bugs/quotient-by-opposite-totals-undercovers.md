# A quotient by a sum of a positive and a negative total undercovered

- **Found by** a model, testing independently.
- **Symptom.** `1 / (avg(credit) + avg(debit))` covered in 59 of 100 samples when the divisor was near 0.
- **Cause.** A divisor got its second margin only if it had a subtraction or one total of both signs. Any `x * y - z * z` was also taken for a part of a variance.
- **Fix.** A divisor that adds terms with opposite signs may have either sign. A difference of products that share a total is no variance.
- **Tests.** `quotient_by_opposite_totals_undercovers`.
- **Cost.** Such quotients are NULL, or have open bounds, near 0. Still open: `sum(a) * sum(b) - sum(c) * sum(c)` is taken for a variance, and a divisor of totals from different subqueries is judged by its syntax.
