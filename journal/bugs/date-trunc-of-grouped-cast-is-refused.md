# `date_trunc` of a grouped cast got `42803`

- **Found by** a model that tested the fix of [built-in-hides-better-matching-function](built-in-hides-better-matching-function.md), which caused it.
- **Symptom.** `SELECT date_trunc('month', day::timestamptz) ... GROUP BY day::timestamptz` failed.
- **Cause.** The binder moved the cast above the truncation before it matched the keys.
- **Fix.** The planner does that now.
- **Test.** `date_trunc_of_grouped_cast_is_refused`.
