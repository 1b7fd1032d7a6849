# `string_agg` of a repeated long text ended a coordinator

Found by a model, testing independently. [wide-text-join-kills-nodes.md](wide-text-join-kills-nodes.md) has the general defense and its cost.

- **How it showed:** 3 million joined rows with 1,000 distinct texts of 3,200 characters exhausted a heap of 8 GiB.
- **Cause:** `GroupReducer` made a string for each row, uncharged, and the length was checked only after joining them.
- **Fix:** The elements share each distinct string, the arrays are charged, and the length is checked while joining.
- **Test:** the regression script `string_agg_kills_coordinator.py`, and `QueryMemoryTest`.
