/** The syntax tree: statements as written, with identifiers case-folded and nothing resolved. */
@NullMarked
package dev.cohash.sql.syntax;

import org.jspecify.annotations.NullMarked;
