# Select items with equal text shared their random numbers

- **Found by** a model, testing independently.
- **Symptom.** Three repetitions of `sum(amount) FILTER (WHERE random() < 0.5)`, or of a subquery with `TABLESAMPLE`, had one value.
- **Cause.** An item reused the bound value of an earlier one with equal text, unless that value read a random variable directly. An aggregate, a window or a subquery hid the variable.
- **Fix.** An item is bound again if binding it requested a seed, at any depth and through views.
- **Tests.** `equal_select_items_share_random_numbers`, and the scenario `expressions_are_evaluated_once`.
