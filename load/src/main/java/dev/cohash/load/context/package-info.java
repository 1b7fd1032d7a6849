/** The services and threads that the steps of a batch share. */
@NullMarked
package dev.cohash.load.context;

import org.jspecify.annotations.NullMarked;
