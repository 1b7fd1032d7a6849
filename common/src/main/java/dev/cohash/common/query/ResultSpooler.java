package dev.cohash.common.query;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;

/** Stores a result that may exceed the memory. Thread-safe. */
@FunctionalInterface
public interface ResultSpooler {
  /**
   * Consumes {@code pages}, of which it holds one at a time.
   *
   * @param finisher converts a page to {@code types} each time that it is read
   */
  ResultRows spoolRows(Iterator<Batch> pages, List<DataType> types, UnaryOperator<Batch> finisher);
}
