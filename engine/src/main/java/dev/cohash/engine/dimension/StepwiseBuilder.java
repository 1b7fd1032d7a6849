package dev.cohash.engine.dimension;

import dev.cohash.storage.table.TableSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * Derives a structure from a table in steps of about one chunk. It keeps no reference to the table
 * between steps, and charges nothing before the first.
 */
interface StepwiseBuilder<T> {
  /**
   * The outcome of a build.
   *
   * @param value null if the table has no such structure
   * @param byteCount what remains charged once the builder is discarded
   */
  record Result<T>(@Nullable T value, long byteCount) {
    static <T> Result<T> createEmpty() {
      return new Result<>(null, 0);
    }
  }

  /** Returns null unless this was the last step. */
  @Nullable Result<T> runStep(TableSnapshot table);
}
