package dev.cohash.common.format;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import dev.cohash.common.Checkpoints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.VectorBuilder;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;

/** PostgreSQL's text input and output for every type. */
public final class TextFormat {
  /** Returned by a fast path for a text that needs the general parser. */
  static final long NOT_CANONICAL = Long.MIN_VALUE;

  private static final Pattern UUID_DIGITS =
      Pattern.compile("\\p{XDigit}{4}(?:-?\\p{XDigit}{4}){7}");

  private TextFormat() {}

  /** Returns the boxed value of {@code text}; refuses a date whose day and month are ambiguous. */
  public static Object parseValue(DataType type, String text, ZoneId zone) {
    return parseValue(type, text, zone, DateOrder.UNSPECIFIED);
  }

  /** Returns the boxed value of {@code text}, checked against the modifiers of {@code type}. */
  public static Object parseValue(DataType type, String text, ZoneId zone, DateOrder dateOrder) {
    long encoded = parseCanonical(type, text, zone);
    if (encoded != NOT_CANONICAL) {
      return LongEncoding.decodeValue(type, encoded);
    }
    Checkpoints.passCheckpoint();
    Object value =
        switch (type.kind()) {
          case BOOLEAN -> parseBoolean(text);
          case SMALLINT, INTEGER, BIGINT -> NumberText.parseInteger(type, text);
          case NUMERIC -> NumberText.parseNumeric(text);
          case REAL, DOUBLE -> NumberText.parseFloatingPoint(type, text);
          case TEXT, VARCHAR, CHAR -> text;
          case UUID -> parseUuid(text);
          case TIME -> new DateTimeParser(type, text, dateOrder).parseTimeOfDay();
          case DATE, TIMESTAMP, TIMESTAMPTZ ->
              new DateTimeParser(type, text, dateOrder).parseValue(zone);
          case INTERVAL -> IntervalText.parseInterval(text);
          case ARRAY -> ArrayText.parseArray(type, text, zone, dateOrder);
        };
    return fitValue(type, value);
  }

  /** Appends the value of {@code text} to {@code builder}, whose type is {@code type}. */
  public static void appendParsed(
      VectorBuilder builder, DataType type, String text, ZoneId zone, DateOrder dateOrder) {
    long encoded = parseCanonical(type, text, zone);
    if (encoded == NOT_CANONICAL) {
      builder.appendValue(parseValue(type, text, zone, dateOrder));
    } else {
      builder.appendLong(encoded);
    }
  }

  /** Returns the text that PostgreSQL sends for the boxed {@code value}. */
  public static String formatValue(DataType type, Object value, ZoneId zone) {
    Checkpoints.passCheckpoint();
    return switch (type.kind()) {
      case BOOLEAN -> (Boolean) value ? "t" : "f";
      case SMALLINT, INTEGER, BIGINT, TEXT, VARCHAR, UUID, TIME -> value.toString();
      case NUMERIC -> ((BigDecimal) value).toPlainString();
      case REAL, DOUBLE ->
          NumberText.formatFloatingPoint((Double) value, type.kind() == TypeKind.REAL);
      case CHAR -> padText((String) value, type.precision());
      case DATE -> DateTimeText.formatDate((LocalDate) value);
      case TIMESTAMP -> DateTimeText.formatTimestamp((LocalDateTime) value);
      case TIMESTAMPTZ -> DateTimeText.formatInstant((Instant) value, zone);
      case INTERVAL -> IntervalText.formatInterval((Interval) value);
      case ARRAY ->
          type.equals(DataType.INT2VECTOR)
              ? Joiner.on(' ').skipNulls().join((List<?>) value)
              : ArrayText.formatArray(requireNonNull(type.elementType()), (List<?>) value, zone);
    };
  }

  /** Applies the length, precision and range of {@code type}, as storing into a column does. */
  public static Object fitValue(DataType type, Object value) {
    return TypeLimits.fitValue(type, value);
  }

  static SqlException createSyntaxError(DataType type, String text) {
    TypeKind kind = type.kind();
    return new SqlException(
        kind.isTemporal() || kind == TypeKind.INTERVAL || kind == TypeKind.TIME
            ? SqlState.INVALID_DATETIME_FORMAT
            : SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid input syntax for type %s: \"%s\"".formatted(kind.getSqlName(), text));
  }

  /** Returns the long encoding of a valid text in the output format, without allocating. */
  private static long parseCanonical(DataType type, String text, ZoneId zone) {
    if (!type.hasLongEncoding() || type.kind() == TypeKind.BOOLEAN) {
      return NOT_CANONICAL;
    }
    if (type.kind().isTemporal()) {
      return DateTimeText.parseCanonical(type.kind(), text, zone);
    }
    long encoded = NumberText.parseCanonical(text.toCharArray(), 0, text.length(), type.scale());
    return encoded >= TypeLimits.getMinEncoded(type) && encoded <= TypeLimits.getMaxEncoded(type)
        ? encoded
        : NOT_CANONICAL;
  }

  private static boolean parseBoolean(String text) {
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
      default -> throw createSyntaxError(DataType.BOOLEAN, text);
    };
  }

  /** Accepts either case, enclosing braces, and a hyphen after any group of four digits. */
  private static String parseUuid(String text) {
    String body =
        text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
    if (!UUID_DIGITS.matcher(body).matches()) {
      throw createSyntaxError(DataType.UUID, text);
    }
    ByteBuffer bytes = ByteBuffer.wrap(HexFormat.of().parseHex(body.replace("-", "")));
    return new UUID(bytes.getLong(), bytes.getLong()).toString();
  }

  private static String padText(String text, int length) {
    return text + " ".repeat(Math.max(0, length - text.codePointCount(0, text.length())));
  }
}
