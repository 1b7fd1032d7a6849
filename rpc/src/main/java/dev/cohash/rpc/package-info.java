/** Messages, transport and failure detection. */
@NullMarked
package dev.cohash.rpc;

import org.jspecify.annotations.NullMarked;
