# A comparison of a view's computed column was evaluated on hidden rows

- **Found by** a model, testing independently.
- **Symptom.** `unit_cost > 5` over a view with `cost / quantity` failed with `22012` because of a hidden row, and a further condition on the key located that row.
- **Cause.** A barrier is removed if the conditions above it cannot fail. That check stopped at the barrier, but the planner then inlines the view's projections into the condition.
- **Fix.** The check follows the compared variables into the view, through projections and unions.
- **Cost.** A condition on such a column is applied after the whole view is computed, with all other conditions of the query.
- **Test.** `view_column_fails_on_hidden_row`.
