/**
 * Generates loops that compute a whole expression per row, with the Class-File API. A loop has no
 * branch and cannot fail, so the JIT vectorizes it. See journal/generated-loops.md.
 */
@NullMarked
package dev.cohash.engine.fused;

import org.jspecify.annotations.NullMarked;
