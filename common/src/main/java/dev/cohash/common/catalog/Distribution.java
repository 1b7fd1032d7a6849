package dev.cohash.common.catalog;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** Determines which partition holds each row of a table. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Distribution {
  /** Every node holds every row. */
  record Replicated() implements Distribution {}

  /** The root of a hierarchy: a row's partition is the hash of {@code columnIndexes}. */
  record Hashed(List<Integer> columnIndexes) implements Distribution {}

  /**
   * A row is stored with the row that {@code parentKey} references. If a column of that key is
   * NULL, the row is hashed on its own primary key, or on all columns if the table has none.
   */
  record Colocated(ForeignKey parentKey) implements Distribution {}
}
