package dev.cohash.common.catalog;

import dev.cohash.common.type.DataType;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a table retains of the tables that ALTER TABLE has replaced by copies.
 *
 * @param originalId the id of the first of them
 * @param earlierColumnTypes the column types of the latest of them, the newest first
 */
public record TableLineage(int originalId, List<List<DataType>> earlierColumnTypes) {
  /** Each list costs a resend one more hash of its rows. */
  private static final int MAX_TYPE_LIST_COUNT = 3;

  static TableLineage fromOriginal(Table original) {
    return new TableLineage(
        original.getLineageId(),
        Stream.concat(
                Stream.of(original.getColumnTypes()), original.listEarlierColumnTypes().stream())
            .distinct()
            .limit(MAX_TYPE_LIST_COUNT)
            .toList());
  }
}
