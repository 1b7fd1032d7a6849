/** The PostgreSQL frontend/backend protocol. */
@NullMarked
package dev.cohash.pgwire;

import org.jspecify.annotations.NullMarked;
