/** The replicated catalog, placement, load versions and manifest. */
@NullMarked
package dev.cohash.metadata;

import org.jspecify.annotations.NullMarked;
