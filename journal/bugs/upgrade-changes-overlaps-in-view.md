# The upgrade changed the argument types of built-in calls in stored definitions

- **Found by** a model, trying to break [an earlier fix](built-in-hides-better-matching-function.md).
- **Symptom.** After the upgrade from 0.4.0, a view with `OVERLAPS` and untyped literals returned another row, and one with `nullif(char, text)` returned none. A `CHECK` with such a call failed every insert with `42725`.
- **Cause.** `resolvesOverloads` decided only between a user's function and a built-in one. The new rules among the built-in ones applied to every definition, and defaults and checks had no such flag.
- **Fix.** `Column.Default` has the flag too, and `FunctionContext` carries it to every call and operator. Without it, `OverloadResolver.keepBestOfFormat4` applies the criteria of 0.4.0, and `OVERLAPS` and `nullif` keep their types.
- **Rejected.** Trying the earlier rules only after a `42725` needs no stored flag, but leaves the silent changes in checks.
- **Test.** `upgrade_changes_overlaps_in_view.py`.
