/** The cohash command and the local cluster launcher. */
@NullMarked
package dev.cohash.cli;

import org.jspecify.annotations.NullMarked;
