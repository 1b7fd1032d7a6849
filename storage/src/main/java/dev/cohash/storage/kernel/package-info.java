/**
 * The inner loops of decoding. Each has a scalar form, which is the reference, and hands what it
 * can to {@code SimdKernels}, the only class that needs the Vector API.
 */
@NullMarked
package dev.cohash.storage.kernel;

import org.jspecify.annotations.NullMarked;
