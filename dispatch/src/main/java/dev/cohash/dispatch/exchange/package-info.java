/**
 * Moves the rows of hash and range exchanges between nodes.
 *
 * <pre>
 * ExchangeWriter --(inside the cell)--&gt; ExchangeRelay --(across cells)--&gt; ExchangeConsumer
 *       | receipt                             ^ commit                          | result
 *       +----------------------------&gt; the coordinator &lt;------------------------+
 * </pre>
 *
 * <p>A <em>generation</em> delivers some ranges on a fixed set of nodes. Its writers, hedged ones
 * included, stream rows that are tagged with their writer. The coordinator commits writers whose
 * buckets are disjoint. A relay verifies that it has all their rows, and ends its streams with the
 * tags of the other writers, whose rows the consumers skip. So a range is complete or has no
 * result.
 */
@NullMarked
package dev.cohash.dispatch.exchange;

import org.jspecify.annotations.NullMarked;
