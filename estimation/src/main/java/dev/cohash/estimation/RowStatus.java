package dev.cohash.estimation;

import java.util.Locale;

/** The values of the {@code _status} column. */
enum RowStatus {
  PRESENT,
  UNCERTAIN,
  POSSIBLY_MISSING;

  String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
