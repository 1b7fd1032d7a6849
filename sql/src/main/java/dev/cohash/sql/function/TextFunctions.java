package dev.cohash.sql.function;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.type.DataType.BOOLEAN;
import static dev.cohash.common.type.DataType.INTEGER;
import static dev.cohash.common.type.DataType.TEXT;
import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.type.Constants.createText;

import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.syntax.Errors;
import dev.cohash.sql.type.Coercer;
import dev.cohash.sql.type.Constants;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The string functions. */
final class TextFunctions {
  private static final DataType TEXT_ARRAY = DataType.createArray(TEXT);
  private static final Pattern FORMAT_PART = Pattern.compile("%.?|[^%]+", Pattern.DOTALL);

  private TextFunctions() {}

  static void addOverloads(Overloads table) {
    table.addCall("hashtext", INTEGER, ScalarFunction.HASHTEXT, TEXT);
    addTextCalls(table, "lower upper initcap reverse md5 quote_ident quote_literal", TEXT);
    addTextCalls(table, "btrim ltrim rtrim", TEXT);
    addTextCalls(table, "btrim ltrim rtrim", TEXT, TEXT);
    addTextCalls(table, "left right repeat lpad rpad substring", TEXT, INTEGER);
    addTextCalls(table, "lpad rpad", TEXT, INTEGER, TEXT);
    addTextCalls(table, "substring", TEXT, INTEGER, INTEGER);
    addTextCalls(table, "replace translate regexp_replace", TEXT, TEXT, TEXT);
    addTextCalls(table, "regexp_replace", TEXT, TEXT, TEXT, TEXT);
    addTextCalls(table, "split_part", TEXT, TEXT, INTEGER);
    addTextCalls(table, "chr", INTEGER);
    table.addCall("substr", TEXT, ScalarFunction.SUBSTRING, TEXT, INTEGER);
    table.addCall("substr", TEXT, ScalarFunction.SUBSTRING, TEXT, INTEGER, INTEGER);
    table.addCall("substring", TEXT, ScalarFunction.REGEXP_SUBSTRING, TEXT, TEXT);
    table.addCall("length char_length character_length", INTEGER, ScalarFunction.LENGTH, TEXT);
    table.addCall("ascii", INTEGER, ScalarFunction.ASCII, TEXT);
    table.addCall("strpos position", INTEGER, ScalarFunction.STRPOS, TEXT, TEXT);
    table.addCall("starts_with", BOOLEAN, ScalarFunction.STARTS_WITH, TEXT, TEXT);
    table.addCall("regexp_like", BOOLEAN, ScalarFunction.REGEXP_LIKE, TEXT, TEXT);
    table.addCall("regexp_like", BOOLEAN, ScalarFunction.REGEXP_LIKE, TEXT, TEXT, TEXT);
    table.addCall("regexp_match", TEXT_ARRAY, ScalarFunction.REGEXP_MATCH, TEXT, TEXT);
    table.addCall("regexp_match", TEXT_ARRAY, ScalarFunction.REGEXP_MATCH, TEXT, TEXT, TEXT);
    table.addCall("string_to_array", TEXT_ARRAY, ScalarFunction.STRING_TO_ARRAY, TEXT, TEXT);
    table.addOverload(
        "octet_length",
        (arguments, context) ->
            createCall(
                INTEGER,
                ScalarFunction.OCTET_LENGTH,
                context.coercer().formatValue(arguments.getFirst())),
        TEXT);
  }

  /** Lowers {@code format(constant, values...)} to a concatenation. */
  static Expression createFormatCall(List<Expression> arguments, Coercer coercer) {
    Object format =
        Constants.requireConstant(coercer.formatValue(arguments.getFirst()), "a format string");
    if (format == null) {
      return createText(null);
    }
    Iterator<Expression> values = arguments.listIterator(1);
    List<Expression> parts = new ArrayList<>(List.of(createText("")));
    for (Matcher matcher = FORMAT_PART.matcher((String) format); matcher.find(); ) {
      String part = matcher.group();
      if (!part.startsWith("%") || part.equals("%%")) {
        parts.add(createText(part.equals("%%") ? "%" : part));
        continue;
      }
      if (!values.hasNext()) {
        throw createError(SqlState.INVALID_PARAMETER_VALUE, "too few arguments for format()");
      }
      Expression text = coercer.formatValue(values.next());
      parts.add(
          switch (part) {
            case "%s" -> text;
            case "%I" ->
                Expressions.createCoalesce(
                    createCall(TEXT, ScalarFunction.QUOTE_IDENT, text),
                    Errors.createRaisingCall(
                        TEXT,
                        SqlState.NULL_VALUE_NOT_ALLOWED,
                        "null values cannot be formatted as an SQL identifier"));
            case "%L" ->
                Expressions.createCoalesce(
                    createCall(TEXT, ScalarFunction.QUOTE_LITERAL, text), createText("NULL"));
            default ->
                throw Errors.createUnsupportedError(
                    "format specifier \"" + part + "\"", "Use %s, %I or %L, or to_char.");
          });
    }
    return new Call(TEXT, ScalarFunction.CONCAT, List.copyOf(parts));
  }

  /** Adds functions that return text and have the name of their {@link ScalarFunction}. */
  private static void addTextCalls(Overloads table, String names, DataType... parameterTypes) {
    for (String name : names.split(" ", -1)) {
      table.addCall(
          name, TEXT, ScalarFunction.valueOf(name.toUpperCase(Locale.ROOT)), parameterTypes);
    }
  }
}
