/** pg_catalog and information_schema, derived from the catalog of a cluster. */
@NullMarked
package dev.cohash.sql.system;

import org.jspecify.annotations.NullMarked;
