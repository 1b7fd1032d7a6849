/** The requests that a loading coordinator sends to data nodes. */
@NullMarked
package dev.cohash.rpc.load;

import org.jspecify.annotations.NullMarked;
