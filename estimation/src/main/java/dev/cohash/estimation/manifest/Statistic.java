package dev.cohash.estimation.manifest;

import dev.cohash.common.manifest.TableStatistics;

/**
 * Names one number that the manifest has for each partition.
 *
 * @param columnIndex 0 for a row count
 */
record Statistic(Kind kind, int tableId, int columnIndex) {
  enum Kind {
    ROW_COUNT,
    MAX_FAMILY_ROW_COUNT,
    NULL_COUNT,
    /** Negated, so that the largest value of every statistic is the most extreme. */
    NEGATED_MIN,
    MAX,
    SUM,
    MAX_FAMILY_ABSOLUTE_SUM,
    SUM_ERROR
  }

  static Statistic forRowCount(int tableId, Extent extent) {
    return new Statistic(
        extent == Extent.TOTAL ? Kind.ROW_COUNT : Kind.MAX_FAMILY_ROW_COUNT, tableId, 0);
  }

  double readValue(TableStatistics table) {
    return switch (kind) {
      case ROW_COUNT -> (double) table.rowCount();
      case MAX_FAMILY_ROW_COUNT -> (double) table.maxFamilyRowCount();
      case NULL_COUNT -> (double) table.getColumn(columnIndex).nullCount();
      case NEGATED_MIN -> -table.getColumn(columnIndex).min();
      case MAX -> table.getColumn(columnIndex).max();
      case SUM -> table.getColumn(columnIndex).sum();
      case MAX_FAMILY_ABSOLUTE_SUM -> table.getColumn(columnIndex).maxFamilyAbsoluteSum();
      case SUM_ERROR -> table.getSumError(columnIndex);
    };
  }
}
