# A possibly missing row had a low bound above its high one

- **Found by** a model, using the console.
- **Symptom.** `WHERE amount > 5000`, where no amount is that large, listed groups with the bounds 5,000 to 3,188.90.
- **Cause.** The filter's range and the manifest's had an empty intersection, whose ends were shown.
- **Fix.** An empty range gives open bounds. The rows are still listed, because an empty range does not prove their absence above an outer join.
- **Test.** `missing_row_has_inverted_bounds`.
