/** Index joins and hash joins. */
@NullMarked
package dev.cohash.engine.join;

import org.jspecify.annotations.NullMarked;
