/** Types, vectors, the catalog and plan models, errors and serialization. */
@NullMarked
package dev.cohash.common;

import org.jspecify.annotations.NullMarked;
