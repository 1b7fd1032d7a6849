# An IN list with `count(*)` or an outer column missed a `real`

- **Found by** a model that compared random queries with PostgreSQL 15.
- **Symptom.** For a `real` of 0.1, `rate IN (0.1, count(*))` was false, and is true in PostgreSQL. So it was beside a window call or a column of an enclosing query.
- **Cause.** PostgreSQL gives one type to the items that read no column of their own query. Cohash did so only for items without any variable, and compared the others one by one, as doubles.
- **Fix.** `ExpressionBinder.isListConstant` also accepts outer columns, and calls, operations and casts of literals. Views of formats 1 to 4 keep their meaning.
- **Left as it is.** A `CASE` or a predicate over `count(*)` still counts as a column, and so does an outer column under grouping sets.
- **Test.** The scenario `list_items_without_columns`. Its first query returned false without the fix.
