# A correlated recursion had no rows for a NULL from an outer join

- **Found by** a model, testing independently.
- **Symptom.** A count was 0 instead of 4, and a `LATERAL` row disappeared.
- **Cause.** The recursion ran for the values in the table, and an outer join or a grouping set adds NULLs to those.
- **Fix.** `RecursiveTable` adds a row of NULLs below an outer join, and every combination of NULLs under grouping sets.
- **Tests.** `recursive.test`, and the script `recursion_outer_null.py`.
- **Cost.** The recursion runs for these values even if no row has them.
