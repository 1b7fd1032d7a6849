# ROLLUP refused a repeated key with an untyped parameter

- **Found by** a model, testing independently.
- **Symptom.** `SELECT date_trunc($1, t), grouping(date_trunc($1, t)) ... GROUP BY ROLLUP (1)` got `42803`.
- **Cause.** A regression of [this fix](equal-parameters-merge-grouping-keys.md): only the uses after the type was inferred carried the parameter's number.
- **Fix.** No use carries it in the pass that infers the types.
- **Test.** `BinderTest`.
