# A filter of 20,000 alternatives ended every node

Found by a model, testing independently. [wide-text-join-kills-nodes.md](wide-text-join-kills-nodes.md) has the general defense and its cost.

- **How it showed:** With 1 GiB heaps the nodes exited; with 8 GiB the query failed with `XX000 StackOverflowError`.
- **Cause:** Each subexpression keeps uncharged buffers of up to 64 KiB. The generated loop of a long `OR` is a chain of terms, which is compiled recursively.
- **Fix:** `BufferMemory` charges the buffers as they grow. Long conditions and `CASE`s stay interpreted, and any other stack overflow in a query is a `54000`.
- **Test:** the regression script `long_filter_kills_nodes.py`, and `QueryMemoryTest`.
