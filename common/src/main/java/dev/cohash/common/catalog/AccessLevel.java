package dev.cohash.common.catalog;

import java.util.Locale;

/** What a role may do. Each level includes those before it. */
public enum AccessLevel {
  /** Queries, temporary tables, and the role's own password and default settings. */
  READ_ONLY,
  /** COPY FROM, INSERT and DELETE. */
  LOADER,
  /** Tables, views, roles and nodes. */
  ADMIN;

  public boolean includesLevel(AccessLevel other) {
    return compareTo(other) >= 0;
  }

  /** Returns the word by which SQL names this level. */
  public String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
