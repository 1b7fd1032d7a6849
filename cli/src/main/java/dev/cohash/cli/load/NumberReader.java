package dev.cohash.cli.load;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a number as SQL spells it, unless that needs a guess or loses digits. One instance reads
 * one file.
 */
final class NumberReader {
  private static final String SEPARATOR_HINT =
      "Pass --decimal-separator . or --decimal-separator , to say how the file writes numbers.";
  private static final String PATH_HINT =
      "Rename the directory to a plain number such as -1234.5. --decimal-separator applies only to files.";

  /** Any number with this many digits survives a conversion to the type. */
  private static final int REAL_DIGITS = 6;

  private static final int DOUBLE_DIGITS = 15;
  private static final String SPACES = " \u00A0\u202F'\u2019";
  private static final Pattern PLAIN =
      Pattern.compile("[-+]?(?:\\d++\\.?\\d*+|\\.\\d++)(?<exponent>[eE][-+]?0*\\d{1,4})?");
  private static final Pattern POINT_OR_THOUSANDS = Pattern.compile("[-+]?[1-9]\\d{0,2}\\.\\d{3}");
  private static final Pattern WITH_SEPARATORS =
      Pattern.compile("[-+]?[\\d.," + SPACES + "]++(?:[eE][-+]?\\d++)?");

  /** Matches a number whose only separator cannot be one of thousands. */
  private static final Pattern UNAMBIGUOUS_FRACTION =
      Pattern.compile("[-+]?(?:0[.,]\\d+|\\d+[.,](?:\\d{1,2}|\\d{4,}))");

  private static final Pattern POINT_FORM = compileLocalizedForm('.');
  private static final Pattern COMMA_FORM = compileLocalizedForm(',');

  /** From the option or, in a file of unknown style, from the first number that shows it. */
  private @Nullable Character decimalSeparator;

  private final RowSource.NumberStyle style;
  private final boolean rounds;

  NumberReader(FileOptions options, RowSource.NumberStyle style) {
    this.style = style;
    decimalSeparator =
        switch (style) {
          case TYPED, PATH -> null;
          case DECIMAL_POINT, UNKNOWN -> options.decimalSeparator;
        };
    rounds = options.round;
  }

  /** Returns text that is not a number as it is, for the type's parser to accept or refuse. */
  String readNumber(DataType type, String field) {
    if (isSimple(type, field)) {
      return field;
    }
    String text = removeSeparators(field.replace('\u2212', '-'));
    Matcher plain = PLAIN.matcher(text);
    if (!plain.matches() || type.kind().isFloatingPoint()) {
      return text;
    }
    BigDecimal number = new BigDecimal(text);
    if (number.scale() < 0 && style != RowSource.NumberStyle.TYPED && !rounds) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "the exponent hides the last digits of the number",
          "A spreadsheet abbreviates long numbers. Save the column in full, or pass --round.");
    }
    if (type.scale() == DataType.UNSPECIFIED) {
      return text;
    }
    BigDecimal rounded = number.setScale(type.scale(), RoundingMode.HALF_UP);
    if (rounded.compareTo(number) != 0 && !rounds) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "type %s would round the value to %s".formatted(type, rounded.toPlainString()),
          "Pass --round to allow that, or --decimal-separator , if the point separates thousands.");
    }
    return rounded.toPlainString();
  }

  /** Refuses {@code text} if its floating-point {@code value} has other digits. */
  void checkFloatingPoint(DataType type, String text, double value) {
    int safeDigitCount = type.kind() == TypeKind.REAL ? REAL_DIGITS : DOUBLE_DIGITS;
    if (rounds || text.length() <= safeDigitCount || !PLAIN.matcher(text).matches()) {
      return;
    }
    BigDecimal number = new BigDecimal(text);
    // The zeros at the end of an integer are significant, and those of a fraction are not.
    int scale = Math.max(number.stripTrailingZeros().scale(), Math.min(number.scale(), 0));
    BigDecimal error = new BigDecimal(value).subtract(number).abs();
    if (error.compareTo(BigDecimal.valueOf(5, scale + 1)) <= 0) {
      return;
    }
    String storedText = TextFormat.formatValue(type, value, ZoneOffset.UTC);
    if (text.matches("[-+]?\\d+") || new BigDecimal(storedText).compareTo(number) != 0) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "type %s would round the value to %s".formatted(type, storedText),
          "Pass --round to allow that, or use a column of a more precise type.");
    }
  }

  /** Recognizes, without a regular expression, the usual numbers that need no rewriting. */
  private boolean isSimple(DataType type, String text) {
    int pointIndex = -1;
    for (int index = text.startsWith("-") ? 1 : 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '.' && pointIndex < 0) {
        pointIndex = index;
      } else if (character < '0' || character > '9') {
        return false;
      }
    }
    int scale = text.length() - pointIndex - 1;
    boolean pointIsDecimal =
        decimalSeparator == null ? style != RowSource.NumberStyle.UNKNOWN : decimalSeparator == '.';
    return pointIndex < 0
        || (pointIsDecimal && scale > 0 && (scale <= type.scale() || !type.hasLongEncoding()));
  }

  private String removeSeparators(String text) {
    if (!WITH_SEPARATORS.matcher(text).matches()) {
      return text;
    }
    if (decimalSeparator == null
        && style == RowSource.NumberStyle.UNKNOWN
        && UNAMBIGUOUS_FRACTION.matcher(text).matches()) {
      decimalSeparator = text.contains(",") ? ',' : '.';
    }
    if (decimalSeparator != null) {
      Matcher parts = (decimalSeparator == '.' ? POINT_FORM : COMMA_FORM).matcher(text);
      if (!parts.matches()) {
        throw createSeparatorError(
            "the number does not fit the file's decimal separator \"%s\""
                .formatted(decimalSeparator));
      }
      return parts.group("whole").replaceAll("[.," + SPACES + "]", "")
          + parts.group("rest").replace(',', '.');
    }
    if (!PLAIN.matcher(text).matches()) {
      throw createSeparatorError("the number has a decimal comma or thousands separators");
    }
    if (style == RowSource.NumberStyle.UNKNOWN && POINT_OR_THOUSANDS.matcher(text).matches()) {
      throw createSeparatorError(
          "the number is ambiguous: it may be %s or %s".formatted(text, text.replace(".", "")));
    }
    return text;
  }

  /** Groups have three digits, or two before the last three as in India. */
  private static Pattern compileLocalizedForm(char decimalSeparator) {
    return Pattern.compile(
        ("(?<whole>[-+]?(?:\\d*|[1-9]\\d{0,2}(?<mark>[%s%s])(?:\\d{2,3}\\k<mark>){0,12}\\d{3}))"
                + "(?<rest>(?:[%s]\\d*+)?(?:[eE][-+]?\\d++)?)")
            .formatted(decimalSeparator == '.' ? ',' : '.', SPACES, decimalSeparator));
  }

  private SqlException createSeparatorError(String message) {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        message,
        style == RowSource.NumberStyle.PATH ? PATH_HINT : SEPARATOR_HINT);
  }
}
