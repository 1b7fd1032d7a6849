/** The SQL shell. */
@NullMarked
package dev.cohash.cli.shell;

import org.jspecify.annotations.NullMarked;
