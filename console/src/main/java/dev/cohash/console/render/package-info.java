/** The compact rendering of answers, which the web console and the SQL shell share. */
@NullMarked
package dev.cohash.console.render;

import org.jspecify.annotations.NullMarked;
