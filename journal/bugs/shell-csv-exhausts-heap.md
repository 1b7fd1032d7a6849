# The shell ran out of heap on a large result

- **Found by** a model, testing independently.
- **Symptom.** `cohash sql` ended with an `OutOfMemoryError`, in every format.
- **Cause.** With autocommit, pgjdbc reads a whole result before it returns, and the shell then copied it into strings.
- **Fix.** A query runs in a transaction, so that the driver fetches from a portal. `PageReader` adapts the fetch size to the widest recent row, and the shell prints pages of at most 4 MiB.
- **Went wrong.** The first fix still ran out of heap: the commands connect in the simple query mode, which ignores the fetch size. A test of many pages passed all the same, since it had a large heap.
- **Rejected.** The driver's `adaptiveFetch` needs `maxResultBuffer`, which closes the connection when one fetch exceeds it.
- **Cost.** One round trip for the `COMMIT`, and up to three more for the first 4,000 rows. A fetch has up to 4,096 rows, so rows that suddenly grow a thousandfold can still fill a small heap; `COPY TO` holds one row at a time.
- **Tests.** `shell_csv_exhausts_heap`, and `SqlShellTest.writesAResultOfManyPagesWithOneHeader`.
