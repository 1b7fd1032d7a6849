# rank() OVER () made row_number() OVER () lose the order of a subquery

- **Found by** a model, testing independently.
- **Symptom.** Rows of a sorted subquery were numbered in another order.
- **Cause.** An order would change the ranks, so `OrderInheritance` left the whole window without one.
- **Fix.** The ranks get a window of their own.
- **Tests.** `windows.test`, and the script `inherited_order_rank.py`.
- **Cost.** A second window.
