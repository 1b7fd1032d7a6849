# Estimating a pivot of 100 columns ended a coordinator

Found by a model, testing independently. [wide-text-join-kills-nodes.md](wide-text-join-kills-nodes.md) has the general defense and its cost.

- **How it showed:** 100 `avg(CASE ...)` columns for 15,000 groups on a sample; the exact query was fine.
- **Cause:** The bounds of each column are a large expression, whose buffers were not charged.
- **Fix:** `BufferMemory` charges them, and all threads of a final plan are guarded.
- **Test:** the regression script `approximate_pivot_kills_coordinator.py`, and `HeavyQueryTest`.
