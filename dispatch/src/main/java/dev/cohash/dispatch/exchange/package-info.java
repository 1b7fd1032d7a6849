/**
 * Moves the rows of hash and range exchanges between nodes.
 *
 * <pre>
 * ExchangeWriter --(inside the cell)--&gt; ExchangeRelay --(across cells)--&gt; ExchangeConsumer
 *       | receipt                             ^ commit                          | result
 *       +----------------------------&gt; ExchangeTracker &lt;------------------------+
 * </pre>
 *
 * <p>A <em>generation</em> delivers some ranges on a fixed set of nodes. Its writers, hedged ones
 * included, stream rows that are tagged with their writer. The tracker then commits writers whose
 * buckets are disjoint. A relay verifies that it has all their rows, and ends its streams with the
 * tags of the other writers, whose rows the consumers skip. So a range is complete or has no
 * result, and a later generation delivers the ranges without one.
 */
@NullMarked
package dev.cohash.dispatch.exchange;

import org.jspecify.annotations.NullMarked;
