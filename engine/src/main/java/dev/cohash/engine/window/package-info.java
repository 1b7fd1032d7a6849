/** Window functions. */
@NullMarked
package dev.cohash.engine.window;

import org.jspecify.annotations.NullMarked;
