package dev.cohash.console.render;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.cohash.common.query.AnswerLayout;
import dev.cohash.common.query.AnswerLayout.ColumnKind;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The label of an answer, read from its NOTICE. Unlike the label columns, the notice is present in
 * every answer mode and for a result without rows.
 *
 * @param answer {@code exact} or {@code approximate}
 * @param reasons why the answer is not exact, such as "3 down, 1 late"
 */
public record Label(
    String answer,
    int partitionsIncluded,
    int partitionsTotal,
    long loadVersion,
    int percentIncluded,
    @Nullable String reasons,
    boolean groupsPossiblyMissing,
    @JsonIgnore AnswerLayout layout) {
  private static final Pattern NOTICE =
      Pattern.compile(
          "(?<answer>exact|approximate) answer: (?<included>\\d+) of (?<total>\\d+) partitions"
              + " at load version (?<version>\\d+)(?: \\((?<reasons>[^)]*)\\))?"
              + "(?:; (?<percent>\\d+)% of the data is included)?(?<rest>.*)");

  public static boolean isLabelNotice(String notice) {
    return NOTICE.matcher(notice).matches();
  }

  /** Returns the label among the notices of one statement, or null if it has none. */
  public static @Nullable Label findLabel(List<String> notices, AnswerLayout layout) {
    return notices.stream()
        .map(NOTICE::matcher)
        .filter(Matcher::matches)
        .map(
            match ->
                new Label(
                    match.group("answer"),
                    Integer.parseInt(match.group("included")),
                    Integer.parseInt(match.group("total")),
                    Long.parseLong(match.group("version")),
                    Integer.parseInt(Objects.requireNonNullElse(match.group("percent"), "100")),
                    match.group("reasons"),
                    match.group("rest").contains("possibly missing"),
                    layout))
        .findFirst()
        .orElse(null);
  }

  /** Returns, for example, "250 of 1,000 partitions (750 not sampled) · load version 3". */
  @JsonProperty("summary")
  public String formatSummary() {
    return String.format(
        Locale.ROOT,
        "%s%,d of %,d partitions%s · load version %d",
        readsPartitionsInPart() ? percentIncluded + "% of the data, from " : "",
        partitionsIncluded,
        partitionsTotal,
        reasons == null ? "" : " (" + reasons.replaceAll("(?<=\\d)(?=\\d{3} )", ",") + ")",
        loadVersion);
  }

  /** Returns what a reader must know of an approximate answer; empty for an exact one. */
  @JsonProperty("explanation")
  public String formatExplanation() {
    return isExact()
        ? ""
        : describeValues()
            + (groupsPossiblyMissing ? " The true result may have further rows." : "");
  }

  private String describeValues() {
    boolean selectsBounds = layout.columnKinds().contains(ColumnKind.BOUND);
    if (!selectsBounds && !layout.columnKinds().contains(ColumnKind.MEASURE)) {
      return "The result may differ from the exact one.";
    }
    // Only an answer without the label columns, and so without their bounds, lists its statuses.
    return selectsBounds || layout.rowStatuses().isEmpty()
        ? "Values are estimates, with 95% confidence intervals."
        : "Values are estimates. For their intervals, select cohash_low() and cohash_high().";
  }

  /**
   * Returns whether the result is only a part of a list: rows without aggregates, which estimate
   * nothing, or the groups of a sample. A query that selects a label function has accepted that.
   */
  public boolean listsRowsInPart() {
    List<ColumnKind> kinds = layout.columnKinds();
    return groupsPossiblyMissing
        && !kinds.contains(ColumnKind.LABEL)
        && (kinds.stream().allMatch(ColumnKind.KEY::equals)
            || (reasons != null && reasons.contains("not fully sampled")));
  }

  public boolean isExact() {
    return answer.equals("exact");
  }

  private boolean readsPartitionsInPart() {
    return percentIncluded < 100L * partitionsIncluded / partitionsTotal;
  }
}
