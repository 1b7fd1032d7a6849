/** A data node's part in a load: key lookups and staging. */
@NullMarked
package dev.cohash.node.load;

import org.jspecify.annotations.NullMarked;
