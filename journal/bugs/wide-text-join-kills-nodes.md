# A listing with a repeated long text ended every node

Found by a model, testing independently. This file has the full account of the memory that queries used outside the pool.

## How it showed

`SELECT line_id, description FROM lines JOIN products USING (product_id)` on 4 million lines ended both nodes with
`OutOfMemoryError`, since failover carried the query to the other replica. Longer descriptions gave `XX000 integer overflow`.

## Cause

An execution is charged once for each distinct string. Encoding its result copied the string for each row, uncharged.
Any uncharged allocation ended the process, through `-XX:+ExitOnOutOfMemoryError`, and six other scripts found others.

## Fix

1. Encoding, splitting and concatenating batches reserve the expanded size first (`QueryComputation.runCharged`).
2. `HeapGuard` fails the largest running query when the heap is nearly exhausted, whatever has been charged. A query's size is its
   reservation plus what its running threads have allocated. The latter is capped at a quarter of the heap, since it includes garbage.
3. An allocation that fails in a query's computation costs that query a `54000`. Anywhere else it still ends the process.

For the third, removing the JVM option is not enough: Ratis, Netty and futures catch errors and go on. `OutOfMemoryHandler` subscribes to
JVM TI's `ResourceExhausted` event through the foreign function API. The event runs on the failing thread, before the error is thrown.
Where a query's thread changes shared state (the core scheduler, an event loop's queue), a failed allocation ends the process too.
Only the `coordinator` and `node` commands install the guard and the handler, so servers that share a test's JVM have neither.

Wrong guesses:

- A threshold on the live bytes alone. Three arrays of 256 KiB fill a 1 MiB region of G1, which is then exhausted at 3/4 of its size.
  Hence the soft reserve, which the collector frees before it fails an allocation.
- That a freed reserve proves exhaustion. G1 freed it in ordinary full collections, and a query with 2/3 of the heap was refused.
  The guard now tests whether twice the reserve can be allocated.
- Allocating the reserve as one array. It could take the last free bytes while it was still strongly reachable, so that another thread
  failed. It is now allocated in soft pieces.

Generated queries (`HeavyQueryTest`) then found allocations outside any computation. Formatting a row of 1,500 shared texts is now charged
with the result. A node charges each attempt for its fragment, and survives a message that it has no room to encode or decode.
With 32 workers on 256 MiB, a node still exited. The probable cause was 8 MiB of uncharged buffers for each worker, which now scale with the heap.

## Test

The regression script `wide_text_join_kills_nodes.py`; `OutOfMemoryHandlerTest`, `HeapGuardTest`, `QueryMemoryTest` and `HeavyQueryTest`.

## Cost

A process that has used half of its heap holds a reserve of a sixteenth, at most 128 MiB. Queries that held more than the pool, and
survived, may now be refused: with 1 GiB, a sampled pivot of 40 columns and 15,000 groups now is, and one of 25 columns is not.
Without a checkpoint, a query that allocates many small objects can still make another thread fail first.
