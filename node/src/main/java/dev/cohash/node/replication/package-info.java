/** Brings a node's replicas to the committed version and keeps them there. */
@NullMarked
package dev.cohash.node.replication;

import org.jspecify.annotations.NullMarked;
