/** The physical plan: stages, joined by exchanges. */
@NullMarked
package dev.cohash.common.stage;

import org.jspecify.annotations.NullMarked;
