/** Routes, checks, stages and commits load batches. */
@NullMarked
package dev.cohash.load;

import org.jspecify.annotations.NullMarked;
