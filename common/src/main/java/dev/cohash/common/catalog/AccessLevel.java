package dev.cohash.common.catalog;

import java.util.Locale;

/** The value of an ACCESS clause, which abbreviates an attribute or memberships of a role. */
public enum AccessLevel {
  /** A member of {@link Role#READ_ALL_DATA}. */
  READ_ONLY,
  /** Also a member of {@link Role#WRITE_ALL_DATA}. */
  LOADER,
  /** A superuser. */
  ADMIN;

  /** Returns the word by which SQL names this level. */
  public String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
