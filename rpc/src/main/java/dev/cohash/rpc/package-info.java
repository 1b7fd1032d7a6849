/** Messages, transport and the query dispatch protocol. */
@NullMarked
package dev.cohash.rpc;

import org.jspecify.annotations.NullMarked;
