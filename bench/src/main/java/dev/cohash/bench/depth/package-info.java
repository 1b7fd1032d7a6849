/** The depth benchmark: CPU per query on a few large partitions, against DuckDB. */
@NullMarked
package dev.cohash.bench.depth;

import org.jspecify.annotations.NullMarked;
