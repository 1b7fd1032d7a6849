package dev.cohash.common.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.type.PgType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's big-endian binary format of each type. Dates and timestamps count from 2000. */
public final class BinaryFormat {
  private static final int EPOCH_DAYS = 10_957;
  private static final long EPOCH_MICROS = EPOCH_DAYS * Interval.MICROS_PER_DAY;
  private static final BigInteger NUMERIC_BASE = BigInteger.valueOf(10_000);
  private static final int NUMERIC_BASE_DIGITS = 4;
  private static final int NUMERIC_NEGATIVE = 0x4000;
  private static final Set<Integer> NON_FINITE_SIGNS = Set.of(0xC000, 0xD000, 0xF000);
  private static final int NUMERIC_SCALE_MASK = 0x3FFF;

  private BinaryFormat() {}

  public static byte[] encodeValue(DataType type, Object value) {
    ByteArrayDataOutput output = ByteStreams.newDataOutput(16);
    switch (type.kind()) {
      case BOOLEAN -> output.writeBoolean((Boolean) value);
      case SMALLINT -> output.writeShort(((Long) value).intValue());
      case INTEGER -> output.writeInt(((Long) value).intValue());
      case BIGINT ->
          output.write(
              type.equals(DataType.OID)
                  ? Ints.toByteArray(((Long) value).intValue())
                  : Longs.toByteArray((Long) value));
      case UUID -> output.write(HexFormat.of().parseHex(((String) value).replace("-", "")));
      case TIME -> output.writeLong(TimeOfDay.toMicros((String) value));
      case NUMERIC -> writeNumeric((BigDecimal) value, output);
      case REAL -> output.writeFloat(((Double) value).floatValue());
      case DOUBLE -> output.writeDouble((Double) value);
      case TEXT, VARCHAR, CHAR ->
          output.write(TextFormat.formatValue(type, value, ZoneOffset.UTC).getBytes(UTF_8));
      case DATE -> output.writeInt((int) (LongEncoding.encodeValue(type, value) - EPOCH_DAYS));
      case TIMESTAMP, TIMESTAMPTZ ->
          output.writeLong(LongEncoding.encodeValue(type, value) - EPOCH_MICROS);
      case INTERVAL -> {
        Interval interval = (Interval) value;
        output.writeLong(interval.micros());
        output.writeInt(interval.days());
        output.writeInt(interval.months());
      }
      case ARRAY -> writeArray(requireNonNull(type.elementType()), (List<?>) value, output);
    }
    return output.toByteArray();
  }

  /**
   * Returns the boxed value of all of {@code input}, checked against the modifiers of {@code type}.
   */
  public static Object decodeValue(DataType type, ByteBuffer input) {
    String message =
        "incorrect binary data of %d bytes for type %s".formatted(input.remaining(), type);
    try {
      Object value = readValue(type, input);
      if (input.hasRemaining()) {
        throw new SqlException(SqlState.INVALID_BINARY_REPRESENTATION, message);
      }
      return value;
    } catch (BufferUnderflowException
        | IndexOutOfBoundsException
        | ArithmeticException
        | DateTimeException e) {
      throw new SqlException(SqlState.INVALID_BINARY_REPRESENTATION, message, null, e);
    }
  }

  public static String decodeUtf8(ByteBuffer bytes) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
    } catch (CharacterCodingException e) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding \"UTF8\"",
          null,
          e);
    }
  }

  private static Object readValue(DataType type, ByteBuffer input) {
    return switch (type.kind()) {
      case BOOLEAN -> input.get() != 0;
      case SMALLINT -> (long) input.getShort();
      case INTEGER -> (long) input.getInt();
      case TIME -> TimeOfDay.fromMicros(input.getLong());
      case UUID -> new UUID(input.getLong(), input.getLong()).toString();
      case BIGINT ->
          type.equals(DataType.OID) ? Integer.toUnsignedLong(input.getInt()) : input.getLong();
      case NUMERIC -> TextFormat.fitValue(type, readNumeric(input));
      case REAL -> (double) input.getFloat();
      case DOUBLE -> input.getDouble();
      case TEXT, VARCHAR, CHAR -> TextFormat.parseValue(type, decodeUtf8(input), ZoneOffset.UTC);
      case DATE -> decodeTime(type, input.getInt(), Integer.MAX_VALUE, EPOCH_DAYS);
      case TIMESTAMP, TIMESTAMPTZ ->
          decodeTime(type, input.getLong(), Long.MAX_VALUE, EPOCH_MICROS);
      case INTERVAL -> {
        long micros = input.getLong();
        int days = input.getInt();
        yield new Interval(input.getInt(), days, micros);
      }
      case ARRAY -> readArray(requireNonNull(type.elementType()), input);
    };
  }

  /** The greatest and the least integer stand for the infinities, which fail as their text does. */
  private static Object decodeTime(DataType type, long offset, long infinity, long epoch) {
    if (offset == infinity || offset == ~infinity) {
      return TextFormat.parseValue(type, offset < 0 ? "-infinity" : "infinity", ZoneOffset.UTC);
    }
    return TextFormat.fitValue(type, LongEncoding.decodeValue(type, Math.addExact(offset, epoch)));
  }

  /**
   * Writes digit count, weight of the first digit, sign, display scale, then base-10,000 digits.
   */
  private static void writeNumeric(BigDecimal value, ByteArrayDataOutput output) {
    int displayScale = Math.max(value.scale(), 0);
    int fractionDigitCount = Math.ceilDiv(displayScale, NUMERIC_BASE_DIGITS);
    BigInteger remaining =
        value.abs().setScale(fractionDigitCount * NUMERIC_BASE_DIGITS).unscaledValue();
    List<Integer> digits = new ArrayList<>();
    int weight = -fractionDigitCount - 1;
    for (; remaining.signum() != 0; weight++) {
      BigInteger[] quotientAndRemainder = remaining.divideAndRemainder(NUMERIC_BASE);
      remaining = quotientAndRemainder[0];
      if (!digits.isEmpty() || quotientAndRemainder[1].signum() != 0) {
        digits.add(quotientAndRemainder[1].intValue());
      }
    }
    output.writeShort(digits.size());
    output.writeShort(digits.isEmpty() ? 0 : weight);
    output.writeShort(value.signum() < 0 ? NUMERIC_NEGATIVE : 0);
    output.writeShort(displayScale);
    digits.reversed().forEach(output::writeShort);
  }

  private static BigDecimal readNumeric(ByteBuffer input) {
    int digitCount = Short.toUnsignedInt(input.getShort());
    int weight = input.getShort();
    int sign = Short.toUnsignedInt(input.getShort());
    int displayScale = input.getShort();
    if (NON_FINITE_SIGNS.contains(sign)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "numeric NaN and infinity are not supported");
    }
    if ((sign != 0 && sign != NUMERIC_NEGATIVE) || (displayScale & ~NUMERIC_SCALE_MASK) != 0) {
      throw new SqlException(
          SqlState.INVALID_BINARY_REPRESENTATION,
          "invalid sign 0x%x or scale %d in a binary numeric".formatted(sign, displayScale));
    }
    BigInteger unscaled = BigInteger.ZERO;
    for (int digitIndex = 0; digitIndex < digitCount; digitIndex++) {
      BigInteger digit = BigInteger.valueOf(Short.toUnsignedInt(input.getShort()));
      if (digit.compareTo(NUMERIC_BASE) >= 0) {
        throw new SqlException(
            SqlState.INVALID_BINARY_REPRESENTATION,
            "invalid digit %d in a binary numeric".formatted(digit));
      }
      unscaled = unscaled.multiply(NUMERIC_BASE).add(digit);
    }
    return new BigDecimal(
            sign == 0 ? unscaled : unscaled.negate(),
            (digitCount - weight - 1) * NUMERIC_BASE_DIGITS)
        .setScale(displayScale, RoundingMode.DOWN);
  }

  private static void writeArray(
      DataType elementType, List<?> elements, ByteArrayDataOutput output) {
    output.writeInt(elements.isEmpty() ? 0 : 1);
    output.writeInt(elements.stream().anyMatch(element -> element == null) ? 1 : 0);
    output.writeInt(PgType.getTypeOid(elementType));
    if (!elements.isEmpty()) {
      output.writeInt(elements.size());
      output.writeInt(1); // The lower bound.
    }
    for (Object element : elements) {
      byte[] bytes = element == null ? new byte[0] : encodeValue(elementType, element);
      output.writeInt(element == null ? -1 : bytes.length);
      output.write(bytes);
    }
  }

  private static List<@Nullable Object> readArray(DataType elementType, ByteBuffer input) {
    int dimensionCount = input.getInt();
    input.getLong(); // The NULL flag and the element type.
    if (dimensionCount > 1) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "multidimensional arrays are not supported");
    }
    int elementCount =
        dimensionCount == 0 ? 0 : (int) (input.getLong() >> 32); // Drops the lower bound.
    List<@Nullable Object> elements = new ArrayList<>();
    while (elements.size() < elementCount) {
      int length = input.getInt();
      elements.add(
          length == -1 ? null : decodeValue(elementType, input.slice(input.position(), length)));
      input.position(input.position() + Math.max(length, 0));
    }
    return elements;
  }
}
