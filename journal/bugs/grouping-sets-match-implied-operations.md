# Grouping sets matched the operations that `NOT IN` and `concat` imply

- **Found by** a model, comparing with PostgreSQL 15.
- **Symptom.** Beside the key `id IN (1, 2)`, the item `id NOT IN (1, 2)` had a value in a subtotal, where PostgreSQL has NULL. `concat('item ', id)` read the key `id::text`, and `id NOT IN (1)` missed the key `id <> 1`.
- **Cause.** [An earlier fix](grouping-sets-match-lowered-expressions.md) had removed the tags of `IN`, `LIKE` and casts, because these have several spellings.
- **Fix.** Spellings that PostgreSQL parses to one operator share a tag. Under grouping sets, `PredicateExpansion` rewrites `NOT BETWEEN` and lists as PostgreSQL's parser does, and the arguments of `concat` and `format` are tagged.
- **Comparison.** Of 757 pairs of a key and an item, 4 differ from PostgreSQL 15. All have the item `NOT (id IN (1, 2))`, which its planner rewrites to `NOT IN` before it looks for keys. Cohash matches the item as it is written.
- **A first attempt** left `id IN (1, k)` whole, which PostgreSQL parses as `id = 1 OR id = k`. Five more pairs differed.
- **A regression** that another model found: the first version compared every item but a literal by itself, so `IN (0.1, round(0.25, 1))` lost its common type. Only items that read a column are now separated.
- **Tests.** `grouping_sets_match_implied_operations.py` and `grouping_sets_change_list_types.py`.
