# A repeated `string_agg` sorted the elements of `unnest`

- **Found by** a model, testing independently.
- **Symptom.** A `WITH` query that rebuilt `whole milk 1l` from its words returned `1L MILK WHOLE` if the statement read it twice.
- **Cause.** The fix of [window-total-ties](window-total-ties.md) broke ties by the values of the input's columns. A projection had dropped the element's position.
- **Fix.** `SeriesOrder` carries the position, and the columns of the expanded row, up to the operator. `TieBreaker` sorts by them first.
- **Tests.** `RepeatedSubplanTest`, and the script `repeated_aggregate_sorts_array_elements.py`.
- **Cost.** More sort keys in such a query. Not measured.
- **Remains.** The elements of two source rows of one group interleave if the rows are equal in every column that the query uses.
  A grouping has no position; its order is unspecified in PostgreSQL too. The first fix also lost the position in a `UNION ALL`, which now keeps it, after the index of the input.
