package dev.cohash.common.catalog;

import dev.cohash.common.format.DateOrder;
import dev.cohash.common.format.InputSettings;
import dev.cohash.common.type.DataType;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * A table column. Its index in the table never changes, so a dropped column remains, without a
 * name.
 *
 * @param defaultValue null if a row that omits the column has NULL in it
 */
public record Column(String name, DataType type, boolean nullable, @Nullable Default defaultValue) {
  /**
   * An expression, bound again at each use with the settings of the session that defined it.
   *
   * @param resolvesOverloads as in {@link View}
   */
  public record Default(
      String expressionSql, String timeZoneId, DateOrder dateOrder, boolean resolvesOverloads) {
    public Default(String expressionSql, InputSettings settings) {
      this(expressionSql, settings.timeZone().getId(), settings.dateOrder(), true);
    }

    public InputSettings getInputSettings() {
      return new InputSettings(ZoneId.of(timeZoneId), dateOrder);
    }
  }

  public Column(String name, DataType type, boolean nullable) {
    this(name, type, nullable, null);
  }

  public boolean isDropped() {
    return name.isEmpty();
  }

  public Column asDropped() {
    return new Column("", type, true);
  }

  /**
   * Returns this column with a type that names the scale to which its values are rounded. Formats 1
   * and 2 store the computed numerics of CREATE TABLE AS with a scale and without a precision.
   */
  Column declareScale() {
    if (!type.hasUndeclaredScale()) {
      return this;
    }
    int precision = Math.max(DataType.MAX_NUMERIC_PRECISION, type.scale());
    return new Column(
        name, DataType.createNumeric(precision, type.scale()), nullable, defaultValue);
  }

  public Column withNullable(boolean isNullable) {
    return new Column(name, type, isNullable, defaultValue);
  }

  public Column withName(String newName) {
    return new Column(newName, type, nullable, defaultValue);
  }

  public Column withDefault(@Nullable Default newDefault) {
    return new Column(name, type, nullable, newDefault);
  }
}
