# Many large broadcasts ended a coordinator

Found by a model, testing independently. [wide-text-join-kills-nodes.md](wide-text-join-kills-nodes.md) has the general defense and its cost.

- **How it showed:** Two levels of `LATERAL` over split keys exhausted a heap of 1,200 MiB.
- **Cause:** Concurrent subqueries were concatenated, compared and encoded for broadcast outside the pool.
- **Fix:** Those copies are charged, and an encoded fragment stays charged until its round ends.
- **Test:** the regression script `coordinator_out_of_memory.py`, and `HeavyQueryTest`.
