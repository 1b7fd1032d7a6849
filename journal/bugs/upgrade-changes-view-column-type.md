# The upgrade changed the column type of a view with `nullif`

- **Found by** a model, reading the code.
- **Symptom.** A view of 0.2.0 with `nullif(date, timestamp)` returned a `date`, while the catalog listed a `timestamp`.
- **Cause.** A view is bound at each use, and [this fix](nullif-converts-date.md) changed the expression's type.
- **Fix.** `FromBinder` converts such a column to its stored type. An expression that further uses the result, such as a subtraction, follows the new rule.
- **Test.** `BinderTest`.
