# A built-in function hid a user's function that matched better

- **Found by** a model, testing independently.
- **Symptom.** After `CREATE FUNCTION concat(text, text)` or `round(integer)`, calls silently went to the built-in function.
- **Cause.** The binder took a built-in function whenever it accepted the arguments after casts, and otherwise the first function of that name on the search path, whatever its types.
- **Fix.** `OverloadResolver` chooses among the built-in signatures and those of all schemas on the path, by PostgreSQL's steps. It replaces the looser rule for built-in functions and operators.
  `date_trunc(text, date)` is no longer a signature, since PostgreSQL has none and it would hide the user's. `TRIM`, `EXTRACT` and other special syntax always mean the built-in function,
  and a call that names a user's schema never does.
- **Tests.** `built_in_hides_better_matching_function`, the scenario `calls_resolve_as_in_postgresql`, and `FunctionResolutionTest`, which compares 1,440 calls with PostgreSQL.
- **A regression** that a tester (a model) found: a stored `CHECK` or default chose a function that was created later, which made its table unwritable. Stored expressions now see only built-in functions (`function_captures_stored_check`).
- **Existing views** keep calling the built-in function, because a view records the functions that it called at its creation. That record is not per call, so at first a view of 0.4.0 with both `public.sign(x)` and `sign(x)` called the user's function in both, as a tester (a model) showed in `upgrade_changes_call_in_view`. Views and functions now store whether they resolve overloads, and those of earlier formats keep the earlier rule.
