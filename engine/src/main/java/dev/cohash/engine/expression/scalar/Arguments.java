package dev.cohash.engine.expression.scalar;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The boxed argument values of {@code call} for one row. Reusable, and not thread-safe. */
public final class Arguments {
  private final Call call;
  private final @Nullable Object[] values;
  private ZoneId lastZone = ZoneOffset.UTC;

  public Arguments(Call call) {
    this.call = call;
    values = new Object[call.arguments().size()];
  }

  public void setValue(int index, @Nullable Object value) {
    values[index] = value;
  }

  ScalarFunction getFunction() {
    return call.function();
  }

  DataType getResultType() {
    return call.type();
  }

  DataType getType(int index) {
    return call.arguments().get(index).type();
  }

  int getCount() {
    return values.length;
  }

  boolean hasNull() {
    for (Object value : values) {
      if (value == null) {
        return true;
      }
    }
    return false;
  }

  List<@Nullable Object> getValuesFrom(int start) {
    return Arrays.asList(Arrays.copyOfRange(values, start, values.length));
  }

  @Nullable Object getNullable(int index) {
    return values[index];
  }

  Object getValue(int index) {
    return requireNonNull(values[index]);
  }

  long getLong(int index) {
    return (Long) getValue(index);
  }

  /** Returns an integer argument, saturated to the range in which it can be negated. */
  int getInt(int index) {
    return Math.clamp(getLong(index), -Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  double getDouble(int index) {
    return ((Number) getValue(index)).doubleValue();
  }

  BigDecimal getDecimal(int index) {
    return switch (getValue(index)) {
      case BigDecimal decimal -> decimal;
      case Double number -> BigDecimal.valueOf(number);
      default -> BigDecimal.valueOf(getLong(index));
    };
  }

  String getText(int index) {
    return (String) getValue(index);
  }

  String getTextOrDefault(int index, String defaultText) {
    return index < values.length ? getText(index) : defaultText;
  }

  List<?> getArray(int index) {
    return (List<?>) getValue(index);
  }

  /** Returns the zone whose id is at {@code index}, or UTC if the call has no such argument. */
  ZoneId getZone(int index) {
    String id = getTextOrDefault(index, ZoneOffset.UTC.getId());
    if (!id.equals(lastZone.getId())) {
      try {
        lastZone = ZoneId.of(id);
      } catch (DateTimeException _) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE, "time zone \"%s\" not recognized".formatted(id));
      }
    }
    return lastZone;
  }

  IllegalArgumentException createSignatureError() {
    return new IllegalArgumentException("no implementation matches " + call);
  }

  @Override
  public String toString() {
    return call.function() + Arrays.toString(values);
  }
}
