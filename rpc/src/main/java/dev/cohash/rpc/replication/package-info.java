/** Messages by which nodes learn of commits and copy data from each other. */
@NullMarked
package dev.cohash.rpc.replication;

import org.jspecify.annotations.NullMarked;
