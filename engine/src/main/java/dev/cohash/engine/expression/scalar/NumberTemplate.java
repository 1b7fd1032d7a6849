package dev.cohash.engine.expression.scalar;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A number template of to_char: digits, separators, FM, a sign and surrounding symbols. */
final class NumberTemplate {
  private static final String SYMBOLS = "(?:[^\\w\".,\\\\]|\"[^\"\\\\]*\")*+";
  private static final Pattern SUPPORTED_FORM =
      Pattern.compile(
          ("(?<fill>FM)?(?<prefix>%s)(?<leadingSign>S)?(?<integer>[09,G]*+)"
                  + "(?:(?<point>[.D])(?<fraction>[09]*+))?(?<trailingSign>MI|S)?(?<suffix>%s)")
              .formatted(SYMBOLS, SYMBOLS),
          Pattern.CASE_INSENSITIVE);
  private static final CharMatcher DIGIT = CharMatcher.anyOf("09");

  private final Matcher parts;
  private final boolean isPadded;

  NumberTemplate(String template) {
    parts = SUPPORTED_FORM.matcher(template);
    if (!parts.matches() || DIGIT.matchesNoneOf(parts.group("integer"))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "number format \"%s\" is not supported".formatted(template),
          "Use FM, 9, 0, a comma, a period, G, D, S and MI, as in 'FM$999,990.00'.");
    }
    isPadded = parts.group("fill") == null;
  }

  String formatNumber(Number number, DataType type) {
    String integerPattern = parts.group("integer");
    String fractionPattern = parts.group("point") == null ? "" : parts.group("fraction");
    if (number instanceof Double value) {
      if (!Double.isFinite(value)) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "to_char of %s is not supported".formatted(value),
            "Cast the value to text.");
      }
      // The digits beyond those that the type keeps are dropped from the template.
      int integerLength = roundNumber(value, 0).precision();
      int keptCount = (type.kind() == TypeKind.REAL ? 6 : 15) - integerLength;
      fractionPattern =
          fractionPattern.substring(0, Math.clamp(keptCount, 0, fractionPattern.length()));
    }
    BigDecimal rounded = roundNumber(number, fractionPattern.length());
    String digits = rounded.abs().toPlainString();
    int integerLength = digits.length() - (rounded.scale() > 0 ? rounded.scale() + 1 : 0);
    boolean omitsZero = rounded.scale() > 0 && digits.startsWith("0");
    String integerDigits = omitsZero ? "" : digits.substring(0, integerLength);
    String point = fractionPattern.isEmpty() ? "" : ".";
    String body;
    if (integerDigits.length() > DIGIT.countIn(integerPattern)) {
      String pattern = Ascii.toUpperCase(integerPattern).replace('G', ',');
      body =
          DIGIT.replaceFrom(
              pattern + (parts.group("point") == null ? "" : ".") + fractionPattern, '#');
    } else {
      String fractionDigits = digits.substring(digits.length() - rounded.scale());
      body =
          formatInteger(integerDigits, integerPattern)
              + point
              + formatFraction(fractionDigits, fractionPattern);
    }
    return parts.group("prefix").replace("\"", "")
        + addSign(
            body,
            number instanceof Double value ? Math.copySign(1, value) < 0 : rounded.signum() < 0)
        + parts.group("suffix").replace("\"", "");
  }

  private static BigDecimal roundNumber(Number number, int scale) {
    return switch (number) {
      case Double value -> new BigDecimal(value).setScale(scale, RoundingMode.HALF_EVEN);
      case BigDecimal value -> value.setScale(scale, RoundingMode.HALF_UP);
      default -> BigDecimal.valueOf(number.longValue()).setScale(scale);
    };
  }

  private static String formatInteger(String digits, String pattern) {
    StringBuilder output = new StringBuilder();
    int digitIndex = digits.length() - DIGIT.countIn(pattern);
    boolean isStarted = false;
    for (int index = 0; index < pattern.length(); index++) {
      char symbol = pattern.charAt(index);
      if (DIGIT.matches(symbol)) {
        isStarted |= symbol == '0' || digitIndex >= 0;
        output.append(digitIndex >= 0 ? digits.charAt(digitIndex) : isStarted ? '0' : ' ');
        digitIndex++;
      } else {
        output.append(isStarted ? ',' : ' ');
      }
    }
    return output.toString();
  }

  private String formatFraction(String digits, String pattern) {
    int significantLength = CharMatcher.is('0').trimTrailingFrom(digits).length();
    return isPadded
        ? digits
        : digits.substring(0, Math.max(significantLength, pattern.lastIndexOf('0') + 1));
  }

  private String addSign(String body, boolean isNegative) {
    String number = body.stripLeading();
    String padding = isPadded ? body.substring(0, body.length() - number.length()) : "";
    if (number.equals(".")) {
      number = "0.";
    }
    String trailingSign = parts.group("trailingSign");
    boolean showsPlus = parts.group("leadingSign") != null || "S".equalsIgnoreCase(trailingSign);
    String sign = isNegative ? "-" : showsPlus ? "+" : isPadded ? " " : "";
    return trailingSign == null ? padding + sign + number : padding + number + sign;
  }
}
