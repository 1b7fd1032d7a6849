package dev.cohash.load.copy;

import dev.cohash.common.format.DateOrder;
import dev.cohash.common.vector.Batch;
import java.time.ZoneId;

/** Whole records of the input of COPY FROM. Blocks may be parsed concurrently. */
public interface CopyBlock {
  /**
   * The rows of a block.
   *
   * @param rows all columns of the table; those without a field are NULL
   * @param lineNumbers the line of the input on which each row starts; in the binary format, the
   *     number of the row
   */
  record ParsedRows(Batch rows, long[] lineNumbers) {}

  /** Returns the rows, of which there may be none, or fails at the first bad one. */
  ParsedRows parseRows(ZoneId timeZone, DateOrder dateOrder);
}
