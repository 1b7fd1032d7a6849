/** The text and CSV formats of COPY. */
@NullMarked
package dev.cohash.load.copy;

import org.jspecify.annotations.NullMarked;
