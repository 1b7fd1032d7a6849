package dev.cohash.console.render;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a value with its interval. The text always covers the interval: bounds round outward, and
 * an error rounds up after the value has been rounded.
 */
final class IntervalFormat {
  private static final int ERROR_DIGITS = 2;

  /** Beyond this ratio of an interval's two sides, one error would misstate the shorter side. */
  private static final BigDecimal MAX_ASYMMETRY = BigDecimal.TWO;

  /** A floating-point value with more zeros than this keeps its exponent. */
  private static final int MAX_SCALE = 40;

  private IntervalFormat() {}

  /** Returns whether the interval is closed, and {@code value ± error} would misstate it. */
  static boolean isSkewed(
      @Nullable String valueText, @Nullable String lowText, @Nullable String highText) {
    BigDecimal value = parseNumber(valueText);
    BigDecimal low = parseNumber(lowText);
    BigDecimal high = parseNumber(highText);
    return value != null
        && low != null
        && high != null
        && low.compareTo(high) < 0
        && formatError(value, low, high) == null;
  }

  /**
   * Takes PostgreSQL's text format. A null bound is open; the result is null if all three are.
   *
   * @param showsEnds whether to write both ends even of a symmetric interval
   */
  static @Nullable String formatInterval(
      @Nullable String valueText,
      @Nullable String lowText,
      @Nullable String highText,
      boolean showsEnds) {
    if (Objects.equals(valueText, lowText) && Objects.equals(valueText, highText)) {
      return valueText == null ? null : formatText(valueText);
    }
    if (lowText != null && lowText.equals(highText)) {
      return formatText(lowText);
    }
    BigDecimal value = parseNumber(valueText);
    BigDecimal low = parseNumber(lowText);
    BigDecimal high = parseNumber(highText);
    if (low == null || high == null || low.compareTo(high) >= 0) {
      return formatRange(formatText(valueText), formatText(lowText), formatText(highText));
    }
    String symmetricText = value == null || showsEnds ? null : formatError(value, low, high);
    if (symmetricText != null) {
      return symmetricText;
    }
    BigDecimal width = high.subtract(low);
    // One wide side must not erase the digits of a small value.
    BigDecimal smallest =
        Stream.of(value, low, high)
            .filter(number -> number != null && number.signum() != 0)
            .map(BigDecimal::abs)
            .reduce(width, BigDecimal::min);
    int scale = chooseScale(smallest.movePointLeft(1), width.scale());
    return formatRange(
        value == null ? null : formatNumber(value.setScale(scale, RoundingMode.HALF_EVEN)),
        formatNumber(low.setScale(scale, RoundingMode.FLOOR)),
        formatNumber(high.setScale(scale, RoundingMode.CEILING)));
  }

  /**
   * Returns null if the sides differ too much, or the text would allow a sign that is ruled out.
   */
  private static @Nullable String formatError(BigDecimal value, BigDecimal low, BigDecimal high) {
    BigDecimal width = high.subtract(low);
    BigDecimal longerSide = value.subtract(low).max(high.subtract(value));
    int scale = chooseScale(longerSide, width.scale());
    BigDecimal center = value.setScale(scale, RoundingMode.HALF_EVEN);
    BigDecimal error =
        center.subtract(low).max(high.subtract(center)).setScale(scale, RoundingMode.UP);
    boolean isAccurate =
        longerSide.compareTo(width.subtract(longerSide).multiply(MAX_ASYMMETRY)) <= 0
            && center.subtract(error).signum() == low.signum()
            && center.add(error).signum() == high.signum();
    return isAccurate ? formatNumber(center) + " ± " + formatNumber(error) : null;
  }

  /** Returns null for NULL, a date, NaN or an infinity. */
  static @Nullable BigDecimal parseNumber(@Nullable String text) {
    if (text == null || !text.matches("-?\\d+(\\.\\d+)?(e[+-]?\\d+)?")) {
      return null;
    }
    BigDecimal number = new BigDecimal(text);
    return Math.abs(number.scale()) <= MAX_SCALE ? number : null;
  }

  /** Returns the scale that gives {@code error} two digits, but no more than the bounds have. */
  private static int chooseScale(BigDecimal error, int boundScale) {
    return Math.min(boundScale, error.scale() - error.precision() + ERROR_DIGITS);
  }

  private static String formatRange(
      @Nullable String value, @Nullable String low, @Nullable String high) {
    if (low == null && high == null) {
      return value + " (unbounded)";
    }
    if (low == null || high == null) {
      String bound = low == null ? "≤ " + high : "≥ " + low;
      return value == null || value.equals(low) || value.equals(high)
          ? bound
          : "%s (%s)".formatted(value, bound);
    }
    return value == null ? low + " to " + high : "%s (%s to %s)".formatted(value, low, high);
  }

  private static @Nullable String formatText(@Nullable String text) {
    BigDecimal number = parseNumber(text);
    return number == null ? text : formatNumber(number);
  }

  private static String formatNumber(BigDecimal number) {
    return String.format(Locale.ROOT, "%,." + Math.max(0, number.scale()) + "f", number);
  }
}
