package dev.cohash.bench.verify;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A row or key. Each value is a {@code Long}, null, or a {@code String} that needs no escaping. */
record Row(List<@Nullable Object> values) {
  static Row createRow(@Nullable Object... values) {
    return new Row(Arrays.asList(values));
  }

  Row selectColumns(int startIndex, int endIndex) {
    return new Row(values.subList(startIndex, endIndex));
  }

  long getLong(int index) {
    return (Long) requireNonNull(values.get(index));
  }

  String getText(int index) {
    return requireNonNull(values.get(index)).toString();
  }

  /** In every table, the last column is a number that is never NULL. */
  long getLastValue() {
    return getLong(values.size() - 1);
  }

  Row withLastValue(long value) {
    List<@Nullable Object> changed = new ArrayList<>(values);
    changed.set(values.size() - 1, value);
    return new Row(changed);
  }

  String formatTuple() {
    return values.stream()
        .map(value -> value instanceof String ? "'" + value + "'" : String.valueOf(value))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  String formatCsv() {
    return values.stream()
        .map(value -> Objects.toString(value, ""))
        .collect(Collectors.joining(","));
  }
}
