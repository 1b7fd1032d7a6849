/** What a session provides to the binder. */
@NullMarked
package dev.cohash.sql.context;

import org.jspecify.annotations.NullMarked;
