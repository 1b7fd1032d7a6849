package dev.cohash.coordinator.monitoring;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.context.SystemTable;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Supplier;

/** What the views of schema {@code cohash} have in common. */
final class ViewRows {
  private ViewRows() {}

  static SystemTable createView(String name, Supplier<List<List<?>>> rows, Column... columns) {
    return new SystemTable("cohash", name, List.of(columns), rows);
  }

  static Column createColumn(String name, DataType type) {
    return new Column(name, type, true);
  }

  /** Converts a recent {@link System#nanoTime} to a timestamptz value. */
  static Instant getInstant(long timeNanos) {
    return Instant.now().minusNanos(System.nanoTime() - timeNanos).truncatedTo(ChronoUnit.MILLIS);
  }

  /** Returns the time since {@code startNanos}, to a tenth of a millisecond. */
  static double getElapsedMillis(long startNanos) {
    return Math.round((System.nanoTime() - startNanos) / 1e5) / 10.0;
  }
}
