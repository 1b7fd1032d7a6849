package dev.cohash.common.type;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/** Converts between boxed values and the long encoding that {@link TypeKind} describes. */
public final class LongEncoding {
  private static final long MICROS_PER_SECOND = 1_000_000;

  private LongEncoding() {}

  /** Returns whether {@code value} of {@code type} has a long encoding. */
  public static boolean canEncode(DataType type, Object value) {
    return type.hasLongEncoding()
        && (!(value instanceof BigDecimal decimal)
            || decimal.setScale(type.scale()).unscaledValue().bitLength() < Long.SIZE);
  }

  public static long encodeValue(DataType type, Object value) {
    return switch (type.kind()) {
      case BOOLEAN -> (Boolean) value ? 1 : 0;
      case SMALLINT, INTEGER, BIGINT -> (Long) value;
      case NUMERIC -> ((BigDecimal) value).scaleByPowerOfTen(type.scale()).longValueExact();
      case DATE -> ((LocalDate) value).toEpochDay();
      case TIMESTAMP -> toEpochMicros(((LocalDateTime) value).toInstant(ZoneOffset.UTC));
      case TIMESTAMPTZ -> toEpochMicros((Instant) value);
      default -> throw new IllegalArgumentException("type " + type + " has no long encoding");
    };
  }

  public static Object decodeValue(DataType type, long encoded) {
    return switch (type.kind()) {
      case BOOLEAN -> encoded != 0;
      case SMALLINT, INTEGER, BIGINT -> encoded;
      case NUMERIC -> BigDecimal.valueOf(encoded, type.scale());
      case DATE -> LocalDate.ofEpochDay(encoded);
      case TIMESTAMP -> LocalDateTime.ofInstant(toInstant(encoded), ZoneOffset.UTC);
      case TIMESTAMPTZ -> toInstant(encoded);
      default -> throw new IllegalArgumentException("type " + type + " has no long encoding");
    };
  }

  private static long toEpochMicros(Instant instant) {
    return Math.addExact(
        Math.multiplyExact(instant.getEpochSecond(), MICROS_PER_SECOND), instant.getNano() / 1000);
  }

  private static Instant toInstant(long epochMicros) {
    return Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS);
  }
}
