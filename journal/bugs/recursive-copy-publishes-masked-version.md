# A copy through a recursion or a temporary view is granted to every role

- **Found by** a model, testing [the first fix](copy-through-temporary-table-is-public.md).
- **Symptom.** A `CREATE TABLE AS` with a recursive query at a pinned version published a masked value. A copy of a temporary view published the result of a private function.
- **Cause.** A recursion runs during binding, so the plan that was checked lacked its tables. Calls in any view were exempt from the check of functions.
- **Fix.** A recursion that scans a table at a pinned version makes the copy confidential. So do the private functions of a temporary view.
- **What remains.** The arguments of `EXECUTE` count as the client's own values, even if a private function computes them.
- **Tests.** `recursive_copy_publishes_masked_version.py`, `automatic_grant_is_recorded.test`.
- **Cost.** Such a copy needs a `GRANT` even if the pinned version was public.
