/**
 * The encoding of rows in exchanges and spill files. A <em>slice</em> holds up to one chunk of the
 * rows of one writer for one range. A <em>block</em> is any concatenation of slices, so it can be
 * routed, divided and merged without decoding a row. The column types are not stored.
 *
 * <pre>
 * slice   = rangeIndex:var writerTag:var rowCount:var byteCount:var column*
 * column  = 0:u8 values | 1:u8 (a null bit per row) values | 2:u8 byteCount:var batch
 * values  = longs | text                    of the non-NULL rows; a double is its bits
 * longs   = min:zigzag [span:var offset*]   an offset has the fewest bytes that hold the span
 * text    = entryCount:var lengths:longs bytes [codes:longs]
 * </pre>
 *
 * A {@code var} is an unsigned LEB128 integer, and an offset is little-endian. Empty {@code longs}
 * have no bytes, and a single value has only {@code min}. Codes are omitted if no entry repeats.
 */
@NullMarked
package dev.cohash.engine.slice;

import org.jspecify.annotations.NullMarked;
