# Joining rows with an `array_agg` ended every node

Found by a model, testing independently. [wide-text-join-kills-nodes.md](wide-text-join-kills-nodes.md) has the general defense and its cost.

- **How it showed:** Each of 500,000 rows had an array of 10,000 ids. The nodes exited after the query had ended.
- **Cause:** The rows share their arrays, and encoding copied them for each row, uncharged and without a checkpoint.
- **Fix:** The decoded size of a batch counts the elements of each row, and is reserved before encoding.
- **Test:** the regression script `array_join_kills_nodes.py`, and `QueryMemoryTest`.
