/** Reusable column buffers, and the limits that bound them. */
@NullMarked
package dev.cohash.engine.column;

import org.jspecify.annotations.NullMarked;
