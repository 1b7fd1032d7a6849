/** The options with which rows enter and leave a cluster. */
@NullMarked
package dev.cohash.common.load;

import org.jspecify.annotations.NullMarked;
