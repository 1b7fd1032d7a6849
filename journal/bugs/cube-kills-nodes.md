# A `CUBE` of 12 columns ended every node

Found by a model, testing independently. [wide-text-join-kills-nodes.md](wide-text-join-kills-nodes.md) has the general defense and its cost.

- **How it showed:** The 4,096 grouping sets are within the documented limit.
- **Cause:** Each worker has about 256 KiB of chunk buffers for each set, and more for its expressions, all uncharged.
- **Fix:** `BufferMemory` charges them.
- **Test:** the regression script `cube_kills_nodes.py`, and `HeavyQueryTest`.
