/** SQL types and their encodings. */
@NullMarked
package dev.cohash.common.type;

import org.jspecify.annotations.NullMarked;
