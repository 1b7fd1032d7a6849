package dev.cohash.load.digest;

import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A statement as the client sent it. */
public record StatementText(String sql, List<@Nullable Object> parameters) {
  /** Returns a text that differs for any two lists of parameters. */
  public String formatText() {
    return parameters.stream()
        .map(value -> value == null ? "null" : value.toString().length() + ":" + value)
        .collect(Collectors.joining(" ", sql.length() + ":" + sql + " ", ""));
  }

  /** Returns the text that formats 1 and 2 digested. */
  String formatAmbiguousText() {
    return sql + parameters;
  }
}
