/** PostgreSQL's rules for type names, casts and the types of literals and parameters. */
@NullMarked
package dev.cohash.sql.type;

import org.jspecify.annotations.NullMarked;
