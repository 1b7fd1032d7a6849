package dev.cohash.bench.peak;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import dev.cohash.bench.peak.PeakReport.Outcome;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.TextTable;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Lists the answers of a run that were not useful, by cause. */
final class UselessAnswers {
  private static final int MAX_NAME_COUNT = 4;
  private static final int MAX_CAUSE_CHARS = 90;
  private static final double MAX_SMALL_SHARE = 0.02;
  private static final double MIN_NEARLY_COMPLETE_SHARE = 0.95;

  private UselessAnswers() {}

  /** Returns a row for each cause that occurred, the most frequent first. */
  static TextTable formatCauses(List<Outcome> outcomes) {
    TextTable table = new TextTable("Useless answers, by cause", "Count", "Most frequent queries");
    Map<String, List<Outcome>> outcomesByCause =
        outcomes.stream()
            .filter(outcome -> !outcome.isUseful())
            .collect(groupingBy(UselessAnswers::describeCause, TreeMap::new, toList()));
    outcomesByCause.entrySet().stream()
        .sorted(Comparator.comparingInt(entry -> -entry.getValue().size()))
        .forEach(
            entry ->
                table.addRow(
                    entry.getKey(), entry.getValue().size(), formatNames(entry.getValue())));
    if (outcomesByCause.isEmpty()) {
      table.addRow("None", 0, "");
    }
    return table;
  }

  private static String describeCause(Outcome outcome) {
    LabeledAnswer answer = outcome.query().answer();
    if (answer == null) {
      String firstLine = requireNonNull(outcome.query().error()).lines().findFirst().orElseThrow();
      // The numbers after the SQLSTATE differ between errors of one cause.
      return Ascii.truncate(
          "Failed: " + firstLine.replaceAll("(?<=\\s)\\d[\\d.]*", "N"), MAX_CAUSE_CHARS, "...");
    }
    if (outcome.isLate()) {
      return "Late";
    }
    if (outcome.check() == null) {
      return "No true result to compare with";
    }
    double share = answer.getIncludedShare();
    return "%s, from %s of the data%s"
        .formatted(
            Double.isInfinite(outcome.check().getMedianHalfWidth())
                ? "Unbounded or absent rows"
                : "Too wide",
            share <= MAX_SMALL_SHARE
                ? "at most 2%"
                : share < MIN_NEARLY_COMPLETE_SHARE ? "2 to 95%" : "at least 95%",
            answer.notice().contains("late while running") ? ", with steps cut off" : "");
  }

  private static String formatNames(List<Outcome> outcomes) {
    Multiset<String> names =
        ImmutableMultiset.copyOf(
            outcomes.stream().map(outcome -> outcome.query().queryName()).sorted().toList());
    return Multisets.copyHighestCountFirst(names).entrySet().stream()
        .limit(MAX_NAME_COUNT)
        .map(name -> "%s (%d)".formatted(name.getElement(), name.getCount()))
        .collect(joining(", "));
  }
}
