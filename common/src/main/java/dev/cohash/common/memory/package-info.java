/** Accounts for the heap that queries and loads use. */
@NullMarked
package dev.cohash.common.memory;

import org.jspecify.annotations.NullMarked;
