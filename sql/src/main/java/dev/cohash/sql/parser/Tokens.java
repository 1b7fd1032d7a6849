package dev.cohash.sql.parser;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;
import static dev.cohash.sql.type.Constants.createText;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.engine.expression.scalar.ConstantEvaluator;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.syntax.Limits;
import dev.cohash.sql.syntax.QualifiedName;
import dev.cohash.sql.syntax.TypeName;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.jspecify.annotations.Nullable;

/** Reads the values of names and literals. */
public final class Tokens {
  private static final Pattern ESCAPE =
      Pattern.compile(
          "''|\\\\(?:([0-7]{1,3})|x(\\p{XDigit}{1,2})|((?:u\\p{XDigit}{4}(?:\\\\u[dD][c-fC-F]\\p{XDigit}{2})?)|U\\p{XDigit}{8})|(.))",
          Pattern.DOTALL);

  private static final Set<String> RESERVED_WORDS = Set.copyOf(getReservedWords());

  private Tokens() {}

  /** Returns the words that cannot be used as a name without quotes. */
  public static List<String> getReservedWords() {
    return IntStream.rangeClosed(SqlLexer.ALL, SqlLexer.WITH)
        .mapToObj(type -> Ascii.toLowerCase(SqlLexer.VOCABULARY.getSymbolicName(type)))
        .toList();
  }

  /** Returns a name or label: as quoted, or else with its ASCII letters in lower case. */
  static String readName(ParserRuleContext name) {
    String text = name.start.getText();
    return name.start.getType() == SqlLexer.QUOTED_IDENTIFIER
        ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
        : Ascii.toLowerCase(text);
  }

  static List<String> readNames(SqlGrammar.@Nullable NameListContext list) {
    return list == null ? List.of() : list.name().stream().map(Tokens::readName).toList();
  }

  static QualifiedName readQualifiedName(SqlGrammar.QualifiedNameContext name) {
    return qualifyName(
        name.getRuleContexts(ParserRuleContext.class).stream().map(Tokens::readName).toList());
  }

  static QualifiedName qualifyName(List<String> parts) {
    if (parts.size() > 3) {
      throw createError(
          SqlState.SYNTAX_ERROR,
          "improper qualified name (too many dotted names): %s",
          String.join(".", parts));
    }
    if (parts.size() == 3 && !parts.getFirst().equals(BindContext.DATABASE_NAME)) {
      throw createUnsupportedError(
          "the cross-database reference " + String.join(".", parts),
          "The only database is " + BindContext.DATABASE_NAME + ".");
    }
    return new QualifiedName(
        parts.size() == 1 ? null : parts.get(parts.size() - 2), parts.getLast());
  }

  static String readString(SqlGrammar.StringContext string) {
    String text = string.start.getText();
    return switch (string.start.getType()) {
      case SqlLexer.STRING -> text.substring(1, text.length() - 1).replace("''", "'");
      case SqlLexer.ESCAPE_STRING -> decodeEscapes(text.substring(2, text.length() - 1));
      default -> {
        int delimiterLength = text.indexOf('$', 1) + 1;
        yield text.substring(delimiterLength, text.length() - delimiterLength);
      }
    };
  }

  static int readParameterNumber(Token parameter) {
    int number =
        Objects.requireNonNullElse(
            Ints.tryParse(parameter.getText().substring(1)), Integer.MAX_VALUE);
    Limits.PARAMETER_COUNT.checkCount(number);
    return number;
  }

  static TypeName readTypeName(SqlGrammar.TypeNameContext type) {
    TypeName base = readBaseType(type.baseType());
    return new TypeName(base.name(), base.modifiers(), type.LEFT_BRACKET() != null);
  }

  static TypeName readBaseType(SqlGrammar.BaseTypeContext type) {
    if (type.intervalUnit() != null) {
      throw createUnsupportedError(
          "a unit after the type interval",
          "Write the unit inside the quotes, as in '3 days'::interval.");
    }
    List<Integer> modifiers =
        type.typeModifiers() == null
            ? List.of()
            : type.typeModifiers().NUMBER().stream()
                .map(number -> Objects.requireNonNullElse(Ints.tryParse(number.getText()), -1))
                .toList();
    String name;
    if (type.DOUBLE() != null) {
      name = "float8";
    } else if (type.CHAR() != null || type.CHARACTER() != null) {
      name = type.VARYING() == null ? "bpchar" : "varchar";
      if (name.equals("bpchar")
          && modifiers.isEmpty()
          && type.getParent() instanceof SqlGrammar.TypeNameContext) {
        modifiers = List.of(1);
      }
    } else if (type.name().isEmpty()) {
      name = Ascii.toLowerCase(type.start.getText()) + (type.WITH() == null ? "" : "tz");
    } else {
      name = readName(type.name().getLast());
    }
    if (name.equals("float")) {
      boolean single = !modifiers.isEmpty() && modifiers.getFirst() <= Float.PRECISION;
      return new TypeName(single ? "float4" : "float8", List.of(), false);
    }
    return new TypeName(
        switch (name) {
          case "boolean" -> "bool";
          case "smallint" -> "int2";
          case "int", "integer" -> "int4";
          case "bigint" -> "int8";
          case "real" -> "float4";
          case "decimal", "dec" -> "numeric";
          default -> name;
        },
        modifiers,
        false);
  }

  /** Returns the text of {@code context} as it was written. */
  static String getSourceText(ParserRuleContext context) {
    return context
        .start
        .getInputStream()
        .getText(Interval.of(context.start.getStartIndex(), context.stop.getStopIndex()));
  }

  /** Octal and hexadecimal escapes stand for bytes, so the value is assembled in UTF-8. */
  private static String decodeEscapes(String body) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Matcher matcher = ESCAPE.matcher(body);
    int position = 0;
    while (matcher.find()) {
      bytes.writeBytes(body.substring(position, matcher.start()).getBytes(StandardCharsets.UTF_8));
      position = matcher.end();
      if (matcher.group(1) != null) {
        bytes.write(Integer.parseInt(matcher.group(1), 8));
      } else if (matcher.group(2) != null) {
        bytes.write(Integer.parseInt(matcher.group(2), 16));
      } else {
        String text =
            matcher.group(3) != null
                ? decodeUnicodeEscape(matcher.group(3))
                : decodeLetter(Objects.requireNonNullElse(matcher.group(4), "'"));
        bytes.writeBytes(text.getBytes(StandardCharsets.UTF_8));
      }
    }
    bytes.writeBytes(body.substring(position).getBytes(StandardCharsets.UTF_8));
    try {
      String value =
          StandardCharsets.UTF_8
              .newDecoder()
              .decode(ByteBuffer.wrap(bytes.toByteArray()))
              .toString();
      if (value.indexOf('\0') >= 0) {
        throw new CharacterCodingException();
      }
      return value;
    } catch (CharacterCodingException e) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding \"UTF8\" in an escape string",
          null,
          e);
    }
  }

  /** Decodes one code point, or a surrogate pair that is written as two escapes. */
  private static String decodeUnicodeEscape(String escape) {
    StringBuilder text = new StringBuilder();
    for (String part : Splitter.on('\\').split(escape)) {
      int codePoint = Integer.parseUnsignedInt(part.substring(1), 16);
      text.appendCodePoint(
          Character.isValidCodePoint(codePoint) ? codePoint : Character.MIN_SURROGATE);
    }
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw createError(SqlState.SYNTAX_ERROR, "invalid Unicode escape value \\%s", escape);
    }
    return text.toString();
  }

  private static String decodeLetter(String letter) {
    return switch (letter) {
      case "b" -> "\b";
      case "f" -> "\f";
      case "n" -> "\n";
      case "r" -> "\r";
      case "t" -> "\t";
      case "u", "U" ->
          throw createError(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape");
      default -> letter;
    };
  }

  public static String quoteName(String name) {
    if (RESERVED_WORDS.contains(name)) {
      return '"' + name + '"';
    }
    return (String)
        requireNonNull(
            ConstantEvaluator.evaluateConstant(
                createCall(DataType.TEXT, ScalarFunction.QUOTE_IDENT, createText(name))));
  }
}
