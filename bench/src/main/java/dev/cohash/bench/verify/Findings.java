package dev.cohash.bench.verify;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.errorprone.annotations.FormatMethod;
import dev.cohash.bench.check.Promise;
import dev.cohash.demo.client.TextTable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The violations and counts that the checks of one history produce. */
final class Findings {
  private static final int MAX_PRINTED_VIOLATION_COUNT = 5;

  private final ListMultimap<Promise, String> violations =
      MultimapBuilder.enumKeys(Promise.class).arrayListValues().build();
  private final Map<String, Integer> counts = new TreeMap<>();

  @FormatMethod
  void addViolation(Promise promise, String format, @Nullable Object... arguments) {
    violations.put(promise, format.formatted(arguments));
  }

  void incrementCount(String name) {
    counts.merge(name, 1, Integer::sum);
  }

  Set<Promise> getViolatedPromises() {
    return violations.keySet();
  }

  String formatReport() {
    TextTable table = new TextTable("event", "count");
    counts.forEach(table::addRow);
    StringBuilder report = new StringBuilder(table + "\n");
    for (Promise promise : Promise.values()) {
      List<String> messages = violations.get(promise);
      report.append("%s: %d violations%n".formatted(promise, messages.size()));
      messages.stream()
          .limit(MAX_PRINTED_VIOLATION_COUNT)
          .forEach(message -> report.append("  ").append(message).append('\n'));
    }
    return report.toString();
  }
}
