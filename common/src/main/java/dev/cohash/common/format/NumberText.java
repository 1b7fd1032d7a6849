package dev.cohash.common.format;

import static dev.cohash.common.format.TextFormat.NOT_CANONICAL;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberInput;

/** The text forms of integers, numerics and floating-point numbers. */
final class NumberText {
  private static final Pattern INTEGER = Pattern.compile("[-+]?\\d++");
  private static final Pattern DECIMAL =
      Pattern.compile("[-+]?(?<mantissa>\\d++\\.?\\d*+|\\.\\d++)(?:[eE](?<exponent>[-+]?\\d++))?");
  private static final int MAX_NUMERIC_LENGTH =
      TypeLimits.MAX_NUMERIC_INTEGER_DIGITS + TypeLimits.MAX_NUMERIC_SCALE;
  private static final int MAX_QUADRATIC_PARSE_LENGTH = 5_000;
  private static final int MIN_POSITIONAL_EXPONENT = -4;
  private static final int REAL_DIGITS = 6;
  private static final int DOUBLE_DIGITS = 15;

  private NumberText() {}

  /** Returns the unscaled value of a plain decimal that needs no rounding and fits in a long. */
  static long parseCanonical(char[] text, int start, int end, int scale) {
    int digitStart = start < end && text[start] == '-' ? start + 1 : start;
    int pointIndex = end;
    long magnitude = 0;
    for (int index = digitStart; index < end; index++) {
      int digit = text[index] - '0';
      if (digit >= 0 && digit <= 9) {
        magnitude = magnitude * 10 + digit;
      } else if (text[index] == '.' && pointIndex == end && scale > 0) {
        pointIndex = index;
      } else {
        return NOT_CANONICAL;
      }
    }
    int fractionDigits = Math.max(0, end - pointIndex - 1);
    int integerDigits = pointIndex - digitStart;
    if (integerDigits == 0
        || fractionDigits > scale
        || integerDigits + scale > TypeLimits.MAX_LONG_DIGITS) {
      return NOT_CANONICAL;
    }
    for (int digitCount = fractionDigits; digitCount < scale; digitCount++) {
      magnitude *= 10;
    }
    return digitStart == start ? magnitude : -magnitude;
  }

  static long parseInteger(DataType type, String text) {
    String digits = text.strip();
    if (!INTEGER.matcher(digits).matches()) {
      throw TextFormat.createSyntaxError(type, text);
    }
    try {
      return Long.parseLong(digits);
    } catch (NumberFormatException _) {
      throw TypeLimits.createRangeError(type, text);
    }
  }

  static BigDecimal parseNumeric(String text) {
    String digits = text.strip();
    Matcher matcher = DECIMAL.matcher(digits);
    if (!matcher.matches()) {
      if (parseNonFinite(digits) == null) {
        throw TextFormat.createSyntaxError(DataType.NUMERIC, text);
      }
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "numeric value \"%s\" is not supported".formatted(text),
          "Use NULL, or the type double precision, which has NaN and Infinity.");
    }
    String exponent = matcher.group("exponent");
    if (digits.length() > MAX_NUMERIC_LENGTH
        || (exponent != null && Math.abs(Double.parseDouble(exponent)) > MAX_NUMERIC_LENGTH)) {
      throw TypeLimits.createRangeError(DataType.NUMERIC, text);
    }
    // The constructor's time is quadratic in the length.
    return digits.length() <= MAX_QUADRATIC_PARSE_LENGTH
        ? new BigDecimal(digits)
        : NumberInput.parseBigDecimal(digits, true);
  }

  static double parseFloatingPoint(DataType type, String text) {
    String digits = text.strip();
    Matcher matcher = DECIMAL.matcher(digits);
    if (!matcher.matches()) {
      Double nonFinite = parseNonFinite(digits);
      if (nonFinite == null) {
        throw TextFormat.createSyntaxError(type, text);
      }
      return nonFinite;
    }
    double value =
        type.kind() == TypeKind.REAL ? Float.parseFloat(digits) : Double.parseDouble(digits);
    boolean isUnderflow =
        value == 0 && matcher.group("mantissa").chars().anyMatch(digit -> digit > '0');
    if (Double.isInfinite(value) || isUnderflow) {
      throw TypeLimits.createRangeError(type, text);
    }
    return value;
  }

  /** Returns the shortest text that reads back as {@code value}. */
  static String formatFloatingPoint(double value, boolean isReal) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    String sign = Math.copySign(1, value) < 0 ? "-" : "";
    double magnitude = Math.abs(value);
    BigDecimal decimal =
        new BigDecimal(isReal ? Float.toString((float) magnitude) : Double.toString(magnitude))
            .stripTrailingZeros();
    if (decimal.precision() == 2 && magnitude < (isReal ? Float.MIN_NORMAL : Double.MIN_NORMAL)) {
      // Java's text has at least two digits, although one identifies the least subnormal values.
      BigDecimal rounded =
          new BigDecimal(magnitude).round(new MathContext(1, RoundingMode.HALF_EVEN));
      if ((isReal ? rounded.floatValue() : rounded.doubleValue()) == magnitude) {
        decimal = rounded;
      }
    }
    double spacing = isReal ? Math.ulp((float) magnitude) : Math.ulp(magnitude);
    if (spacing > 1) {
      // Java's text may lie exactly between two values; PostgreSQL then writes more digits.
      BigDecimal exact = new BigDecimal(magnitude);
      for (int digits = decimal.precision() + 1;
          decimal.subtract(exact).abs().compareTo(new BigDecimal(spacing / 2)) >= 0;
          digits++) {
        decimal = exact.round(new MathContext(digits, RoundingMode.HALF_EVEN)).stripTrailingZeros();
      }
    }
    int exponent = decimal.precision() - decimal.scale() - 1;
    if (exponent >= MIN_POSITIONAL_EXPONENT && exponent < (isReal ? REAL_DIGITS : DOUBLE_DIGITS)) {
      return sign + decimal.toPlainString();
    }
    return String.format(
        Locale.ROOT, "%s%se%+03d", sign, decimal.movePointLeft(exponent).toPlainString(), exponent);
  }

  private static @Nullable Double parseNonFinite(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "nan" -> Double.NaN;
      case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> null;
    };
  }
}
