package dev.cohash.common.type;

import java.util.UUID;

/**
 * SQL types without their modifiers. Each constant names its boxed class, which literals and
 * row-at-a-time code use, and its vector encoding.
 */
public enum TypeKind {
  /** {@code Boolean}; a {@code LongVector} of 0 and 1. */
  BOOLEAN("boolean"),
  /** {@code Long}; a {@code LongVector}. */
  SMALLINT("smallint"),
  /** {@code Long}; a {@code LongVector}. */
  INTEGER("integer"),
  /** {@code Long}; a {@code LongVector}. */
  BIGINT("bigint"),
  /**
   * {@code BigDecimal}. With a fixed scale, a {@code LongVector} of unscaled values, or an {@code
   * ObjectVector} for a batch in which some value exceeds 64 bits. With a variable scale, always an
   * {@code ObjectVector}.
   */
  NUMERIC("numeric"),
  /** {@code Double}, rounded to single precision; a {@code DoubleVector}. */
  REAL("real"),
  /** {@code Double}; a {@code DoubleVector}. */
  DOUBLE("double precision"),
  /** {@code String}; a {@code TextVector}. */
  TEXT("text"),
  /** {@code String}; a {@code TextVector}. */
  VARCHAR("character varying"),
  /** {@code String} without trailing spaces, which only output restores; a {@code TextVector}. */
  CHAR("character"),
  /** {@code LocalDate}; a {@code LongVector} of days since 1970-01-01. */
  DATE("date"),
  /** {@code LocalDateTime}; a {@code LongVector} of microseconds since 1970-01-01 00:00. */
  TIMESTAMP("timestamp without time zone"),
  /** {@code Instant}; a {@code LongVector} of microseconds since 1970-01-01 00:00 UTC. */
  TIMESTAMPTZ("timestamp with time zone"),
  /** {@link Interval}; an {@code ObjectVector}. Not a column type. */
  INTERVAL("interval"),
  /** A {@code List} of boxed elements; an {@code ObjectVector}. Not a column type. */
  ARRAY("array"),
  /**
   * {@code String} in the output format, whose byte order is that of the values; a {@code
   * TextVector}.
   */
  UUID("uuid"),
  /** {@code String} and {@code TextVector}, as for {@link #UUID}. */
  TIME("time without time zone");

  private final String sqlName;

  TypeKind(String sqlName) {
    this.sqlName = sqlName;
  }

  public String getSqlName() {
    return sqlName;
  }

  public boolean isInteger() {
    return this == SMALLINT || this == INTEGER || this == BIGINT;
  }

  public boolean isFloatingPoint() {
    return this == REAL || this == DOUBLE;
  }

  public boolean isNumber() {
    return isInteger() || isFloatingPoint() || this == NUMERIC;
  }

  /** Returns whether values are {@code String}s in a {@code TextVector}. */
  public boolean isText() {
    return isString() || this == UUID || this == TIME;
  }

  /** Returns whether this is one of SQL's character string types. */
  public boolean isString() {
    return this == TEXT || this == VARCHAR || this == CHAR;
  }

  public boolean isTemporal() {
    return this == DATE || this == TIMESTAMP || this == TIMESTAMPTZ;
  }
}
