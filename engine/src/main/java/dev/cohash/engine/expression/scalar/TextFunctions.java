package dev.cohash.engine.expression.scalar;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** String functions. Positions and lengths count code points. */
final class TextFunctions {
  private static final int MAX_GENERATED_LENGTH = 1 << 20;

  /** The keywords of PostgreSQL 15 that are not names in every position. */
  private static final Set<String> QUOTED_KEYWORDS =
      Set.copyOf(
          Splitter.on(CharMatcher.whitespace())
              .splitToList(
                  """
              all analyse analyze and any array as asc asymmetric authorization between bigint
              binary bit boolean both case cast char character check coalesce collate collation
              column concurrently constraint create cross current_catalog current_date
              current_role current_schema current_time current_timestamp current_user dec decimal
              default deferrable desc distinct do else end except exists extract false fetch float
              for foreign freeze from full grant greatest group grouping having ilike in initially
              inner inout int integer intersect interval into is isnull join lateral leading least
              left like limit localtime localtimestamp national natural nchar none normalize not
              notnull null nullif numeric offset on only or order out outer overlaps overlay
              placing position precision primary real references returning right row select
              session_user setof similar smallint some substring symmetric table tablesample then
              time timestamp to trailing treat trim true union unique user using values varchar
              variadic verbose when where window with xmlattributes xmlconcat xmlelement xmlexists
              xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable"""));

  private TextFunctions() {}

  static Object applyFunction(Arguments arguments) {
    String text = arguments.getValue(0).toString();
    return switch (arguments.getFunction()) {
      case LENGTH -> getLength(text);
      case OCTET_LENGTH -> (long) text.getBytes(UTF_8).length;
      case ASCII -> text.isEmpty() ? 0L : (long) text.codePointAt(0);
      case CHR -> createCharacter(arguments.getInt(0));
      case LOWER -> toLowerCase(text);
      case UPPER -> mapCodePoints(text, Character::toUpperCase);
      case INITCAP -> capitalizeWords(text);
      case REVERSE -> new StringBuilder(text).reverse().toString();
      case MD5 -> computeMd5(text);
      case HASHTEXT -> (long) JenkinsHash.hashText(text);
      case QUOTE_IDENT ->
          text.matches("[a-z_][a-z0-9_]*") && !QUOTED_KEYWORDS.contains(text)
              ? text
              : '"' + text.replace("\"", "\"\"") + '"';
      case QUOTE_LITERAL ->
          (text.contains("\\") ? "E'" : "'") + text.replace("'", "''").replace("\\", "\\\\") + "'";
      case SUBSTRING -> getSubstring(text, arguments);
      case LEFT -> {
        int count = arguments.getInt(1);
        yield sliceText(text, 0, count < 0 ? getLength(text) + count : count);
      }
      case RIGHT -> {
        int count = arguments.getInt(1);
        yield sliceText(text, count < 0 ? -count : getLength(text) - count, Long.MAX_VALUE);
      }
      case REPEAT -> repeatText(text, Math.max(0, arguments.getInt(1)));
      case BTRIM -> trimEnd(trimStart(text, arguments), arguments);
      case LTRIM -> trimStart(text, arguments);
      case RTRIM -> trimEnd(text, arguments);
      case LPAD -> createPadding(text, arguments) + sliceText(text, 0, arguments.getInt(1));
      case RPAD -> sliceText(text, 0, arguments.getInt(1)) + createPadding(text, arguments);
      case REPLACE -> replaceText(text, arguments.getText(1), arguments.getText(2));
      case TRANSLATE -> translateText(text, arguments.getText(1), arguments.getText(2));
      case STRPOS -> {
        int index = TextSearch.findText(text, arguments.getText(1), 0);
        yield index < 0 ? 0L : text.codePointCount(0, index) + 1L;
      }
      case STARTS_WITH -> text.startsWith(arguments.getText(1));
      case SPLIT_PART -> getField(text, arguments.getText(1), arguments.getInt(2));
      case CONCAT_STRICT -> joinTexts("", arguments.getValuesFrom(0));
      default -> throw arguments.createSignatureError();
    };
  }

  static String joinTexts(String separator, List<@Nullable Object> texts) {
    long length = -separator.length();
    for (Object text : texts) {
      length += text == null ? 0 : separator.length() + text.toString().length();
    }
    TextLimit.checkLength(length);
    return Joiner.on(separator).skipNulls().join(texts);
  }

  /** Returns the code points whose index is in {@code [start, end)}. */
  static String sliceText(String text, long start, long end) {
    int length = (int) getLength(text);
    int first = Math.clamp(start, 0, length);
    int last = Math.clamp(end, first, length);
    return text.substring(text.offsetByCodePoints(0, first), text.offsetByCodePoints(0, last));
  }

  static String toLowerCase(String text) {
    return mapCodePoints(text, Character::toLowerCase);
  }

  private static long getLength(String text) {
    return text.codePointCount(0, text.length());
  }

  private static String mapCodePoints(String text, IntUnaryOperator mapping) {
    StringBuilder output = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      output.appendCodePoint(mapping.applyAsInt(codePoint));
      index += Character.charCount(codePoint);
    }
    return output.toString();
  }

  private static String capitalizeWords(String text) {
    StringBuilder output = new StringBuilder(text.length());
    boolean isInWord = false;
    for (int codePoint : text.codePoints().toArray()) {
      output.appendCodePoint(
          isInWord ? Character.toLowerCase(codePoint) : Character.toUpperCase(codePoint));
      isInWord = Character.isLetterOrDigit(codePoint);
    }
    return output.toString();
  }

  @SuppressWarnings("deprecation") // SQL's md5 is a checksum, not a security function.
  private static String computeMd5(String text) {
    return Hashing.md5().hashString(text, UTF_8).toString();
  }

  private static String createCharacter(int codePoint) {
    if (codePoint <= 0
        || !Character.isValidCodePoint(codePoint)
        || Character.getType(codePoint) == Character.SURROGATE) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "%d is not a valid code point".formatted(codePoint));
    }
    return Character.toString(codePoint);
  }

  private static String getSubstring(String text, Arguments arguments) {
    long start = arguments.getInt(1) - 1L;
    if (arguments.getCount() == 2) {
      return sliceText(text, start, Long.MAX_VALUE);
    }
    int length = arguments.getInt(2);
    if (length < 0) {
      throw new SqlException(
          SqlState.SUBSTRING_ERROR, "substring length %d is negative".formatted(length));
    }
    return sliceText(text, start, start + length);
  }

  private static String replaceText(String text, String target, String replacement) {
    if (target.isEmpty()) {
      return text;
    }
    StringBuilder output = new StringBuilder();
    int start = 0;
    for (int index = TextSearch.findText(text, target, 0);
        index >= 0;
        index = TextSearch.findText(text, target, start)) {
      TextLimit.checkLength((long) output.length() + index - start + replacement.length());
      output.append(text, start, index).append(replacement);
      start = index + target.length();
    }
    return start == 0 ? text : output.append(text, start, text.length()).toString();
  }

  private static String repeatText(String text, long count) {
    if (text.length() * count > MAX_GENERATED_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested length %d exceeds the limit of %d characters"
              .formatted(text.length() * count, MAX_GENERATED_LENGTH));
    }
    return text.repeat((int) count);
  }

  private static String createPadding(String text, Arguments arguments) {
    String fill = arguments.getTextOrDefault(2, " ");
    long length = arguments.getInt(1) - getLength(text);
    return length <= 0 || fill.isEmpty()
        ? ""
        : sliceText(repeatText(fill, Math.ceilDiv(length, getLength(fill))), 0, length);
  }

  private static String trimStart(String text, Arguments arguments) {
    String characters = arguments.getTextOrDefault(1, " ");
    int start = 0;
    while (start < text.length()
        && TextSearch.findCodePoint(characters, text.codePointAt(start)) >= 0) {
      start = text.offsetByCodePoints(start, 1);
    }
    return text.substring(start);
  }

  private static String trimEnd(String text, Arguments arguments) {
    String characters = arguments.getTextOrDefault(1, " ");
    int end = text.length();
    while (end > 0 && TextSearch.findCodePoint(characters, text.codePointBefore(end)) >= 0) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(0, end);
  }

  private static String translateText(String text, String from, String to) {
    int[] replacements = to.codePoints().toArray();
    StringBuilder output = new StringBuilder(text.length());
    for (int codePoint : text.codePoints().toArray()) {
      int index = TextSearch.findCodePoint(from, codePoint);
      if (index < 0) {
        output.appendCodePoint(codePoint);
      } else if (from.codePointCount(0, index) < replacements.length) {
        output.appendCodePoint(replacements[from.codePointCount(0, index)]);
      }
    }
    return output.toString();
  }

  private static String getField(String text, String delimiter, int position) {
    if (position == 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
    }
    List<String> fields = ArrayFunctions.splitText(text, delimiter);
    int index = position > 0 ? position - 1 : fields.size() + position;
    return index >= 0 && index < fields.size() ? fields.get(index) : "";
  }
}
