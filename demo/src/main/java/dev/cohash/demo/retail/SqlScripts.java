package dev.cohash.demo.retail;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the benchmarks' SQL files, whose statements each end with a semicolon and a newline. */
public final class SqlScripts {
  private static final Pattern TERMINATOR = Pattern.compile(";\\h*$", Pattern.MULTILINE);
  private static final Pattern NAME_LINE =
      Pattern.compile("^-- name: (\\S+)\\s+", Pattern.MULTILINE);
  private static final Pattern PARAMETER = Pattern.compile("\\$\\{(\\w+)}");

  private SqlScripts() {}

  public static List<String> splitStatements(String script) {
    return Splitter.on(TERMINATOR).trimResults().omitEmptyStrings().splitToList(script);
  }

  /** Returns the statements by name, in order. Each follows a line {@code -- name: NAME}. */
  public static Map<String, String> parseNamedStatements(String script) {
    Map<String, String> statements = new LinkedHashMap<>();
    for (String text : splitStatements(script)) {
      Matcher name = NAME_LINE.matcher(text);
      checkArgument(name.find(), "no line \"-- name: NAME\" precedes the statement: %s", text);
      checkArgument(
          statements.put(name.group(1), text.substring(name.end())) == null,
          "two statements have the name %s",
          name.group(1));
    }
    return statements;
  }

  /** Replaces each {@code ${name}}. Calls {@code valueSource} once per name. */
  public static String replaceParameters(String template, UnaryOperator<String> valueSource) {
    Map<String, String> values = new HashMap<>();
    return PARAMETER
        .matcher(template)
        .replaceAll(
            match -> Matcher.quoteReplacement(values.computeIfAbsent(match.group(1), valueSource)));
  }
}
