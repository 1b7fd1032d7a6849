# An IN list of reals rounded the value that it was compared with

- **Found by** a model, retesting [a fix](list-item-without-column-keeps-its-type.md) that had extended it to outer columns.
- **Symptom.** For a `numeric` of 0.1, `amount IN (0.1::real, 0.5::real)` was true. It is false in PostgreSQL.
- **Cause.** The wrong guess that PostgreSQL converts the value to the list's common type. It converts only the items, and then chooses an operator.
- **Fix.** Another number and a list of reals are compared as doubles.
- **Test.** The scenario `list_of_reals_keeps_value`.
