package dev.cohash.common.plan;

import dev.cohash.common.type.DataType;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a result column holds. A query selects a role other than {@link #VALUE} with the function
 * that {@link #getFunctionName} names. For a label role the plan outputs a NULL of {@link
 * #getLabelType}, which the answer replaces.
 */
public enum ColumnRole {
  /** The plan's output, or its estimate. */
  VALUE(null),
  /** The lower end of the interval of the plan's output. */
  LOW(null),
  /** The upper end of the interval of the plan's output. */
  HIGH(null),
  ANSWER(DataType.TEXT),
  STATUS(DataType.TEXT),
  GROUPS_POSSIBLY_MISSING(DataType.BOOLEAN),
  PARTITIONS_INCLUDED(DataType.INTEGER),
  PARTITIONS_TOTAL(DataType.INTEGER),
  LOAD_VERSION(DataType.BIGINT),
  PERCENT_INCLUDED(DataType.INTEGER);

  @SuppressWarnings("ImmutableEnumChecker") // DataType is an immutable record.
  private final @Nullable DataType labelType;

  ColumnRole(@Nullable DataType labelType) {
    this.labelType = labelType;
  }

  /** Returns the type of a label column, or null for a role that has the type of its value. */
  public @Nullable DataType getLabelType() {
    return labelType;
  }

  /** Returns the suffix of a bound column, or the name of a label column, such as "_answer". */
  public String getColumnSuffix() {
    return "_" + name().toLowerCase(Locale.ROOT);
  }

  public String getFunctionName() {
    return "cohash" + getColumnSuffix();
  }
}
