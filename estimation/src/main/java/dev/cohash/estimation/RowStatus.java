package dev.cohash.estimation;

import java.util.Locale;

/** The values of the {@code _status} column. */
enum RowStatus {
  PRESENT,
  UNCERTAIN,
  POSSIBLY_MISSING;

  private final String sqlName = name().toLowerCase(Locale.ROOT);

  String getSqlName() {
    return sqlName;
  }
}
