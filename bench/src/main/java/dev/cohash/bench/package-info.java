/** The data generator, load driver and history checker. */
@NullMarked
package dev.cohash.bench;

import org.jspecify.annotations.NullMarked;
