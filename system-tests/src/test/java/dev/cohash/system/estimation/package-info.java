/** Tests approximate answers with chosen partitions missing. */
@NullMarked
package dev.cohash.system.estimation;

import org.jspecify.annotations.NullMarked;
