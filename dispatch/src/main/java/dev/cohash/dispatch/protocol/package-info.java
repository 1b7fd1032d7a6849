/**
 * The query protocol, which is the same on both levels of the tree.
 *
 * <p>A requester starts an <em>attempt</em> on a peer and long-polls it. Each {@link
 * dev.cohash.dispatch.protocol.Poll} names exactly the partitions that are still required, and each
 * {@link dev.cohash.dispatch.protocol.Report} returns at most one result over a subset of them. The
 * next poll therefore acknowledges a result, requests the remainder of an overlapping one, recovers
 * a lost one and cancels unneeded work, without a message type for each.
 */
@NullMarked
package dev.cohash.dispatch.protocol;

import org.jspecify.annotations.NullMarked;
