package dev.cohash.bench.verify;

import static dev.cohash.bench.check.Promise.P1;
import static dev.cohash.bench.check.Promise.P3;
import static dev.cohash.bench.check.Promise.P4;
import static dev.cohash.bench.check.Promise.P5;

import dev.cohash.bench.check.AnswerCheck;
import dev.cohash.bench.check.Promise;
import dev.cohash.bench.verify.ModelQuery.Aggregate;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks one query of a history. To {@link AnswerCheck} it adds the rules that depend on the
 * request, or that hold for the counts and sums of a {@link ModelQuery} but not for every query.
 */
final class QueryChecker {
  private final Event.Request request;
  private final LabeledAnswer answer;
  private final Map<String, Aggregate> trueGroups;
  private final Findings findings;
  private final String description;

  /** {@code trueGroups} is at the answer's load version, before the HAVING clause. */
  QueryChecker(Event.Query query, Map<String, Aggregate> trueGroups, Findings findings) {
    request = query.request();
    answer = Objects.requireNonNull(query.answer());
    this.trueGroups = trueGroups;
    this.findings = findings;
    description = "%s, %s, %s".formatted(request.getQueryName(), query.span(), answer.notice());
  }

  AnswerCheck checkAnswer(int partitionCount) {
    checkLabel(partitionCount);
    AnswerCheck check =
        new AnswerCheck(answer, createTruth(answer.exact() ? Set.of() : checkApproximateRows()));
    check.getViolationsByPromise().forEach(this::reportViolation);
    check.getIntervals().forEach(this::checkInterval);
    if (!answer.exact() && check.getAbsentRowCount() > 0) {
      findings.incrementCount("answers that lack a true group");
    }
    return check;
  }

  private void checkLabel(int partitionCount) {
    int includedCount = answer.includedPartitionCount();
    if (answer.totalPartitionCount() != partitionCount
        || includedCount > Math.ceilDiv(partitionCount * request.samplePercent(), 100)) {
      reportViolation(
          P1, "expected at most %d%% of %d".formatted(request.samplePercent(), partitionCount));
    }
    if (request.requiresExact() && !answer.exact()) {
      reportViolation(P1, "approximate in the exact answer mode");
    }
    if (!request.requiresExact() && !answer.hasLabelColumns()) {
      reportViolation(P1, "no label columns in the best-effort answer mode");
    }
    if (includedCount * 100 < partitionCount) {
      reportViolation(P3, "answered from fewer than 1% of partitions");
    }
    if (request.pinnedVersion() != null && request.pinnedVersion() != answer.loadVersion()) {
      reportViolation(P4, "the query was pinned to version " + request.pinnedVersion());
    }
  }

  /** Returns the keys of the groups that have estimates. */
  private Set<@Nullable String> checkApproximateRows() {
    ResultTable table = answer.table();
    Set<String> listedKeys = new HashSet<>();
    Set<@Nullable String> estimatedKeys = new HashSet<>();
    for (int rowIndex = 0; rowIndex < table.rows().size(); rowIndex++) {
      String key = table.getValue(rowIndex, "group_key");
      if (key != null && !listedKeys.add(key)) {
        reportViolation(P1, "group %s has several rows".formatted(key));
      }
      if (AnswerCheck.isEstimated(answer, rowIndex)) {
        estimatedKeys.add(key);
        if (!trueGroups.containsKey(key)) {
          reportViolation(P1, "group %s does not exist at this version".formatted(key));
        }
      } else {
        findings.incrementCount("possibly missing rows");
        if (table.getValue(rowIndex, "row_count") != null
            || table.getValue(rowIndex, "total") != null) {
          reportViolation(P5, "possibly missing group %s has an estimate".formatted(key));
        }
      }
    }
    return estimatedKeys;
  }

  /** Includes the estimated groups that fail the HAVING clause, so that their intervals count. */
  private ResultTable createTruth(Set<@Nullable String> estimatedKeys) {
    List<List<@Nullable String>> rows = new ArrayList<>();
    trueGroups.forEach(
        (key, group) -> {
          if (group.rowCount() >= request.query().minRowCount() || estimatedKeys.contains(key)) {
            rows.add(
                Arrays.<@Nullable String>asList(
                    key, String.valueOf(group.rowCount()), Objects.toString(group.total(), null)));
          }
        });
    return new ResultTable(List.of("group_key", "row_count", "total"), rows);
  }

  private void checkInterval(AnswerCheck.CheckedInterval interval) {
    if (interval.column().equals("row_count")
        && isZero(interval.estimate())
        && !isZero(interval.expected())) {
      reportViolation(P5, "a group with rows is shown as zero: " + interval);
    } else if (interval.hasZeroWidth() && !interval.coversTruth()) {
      reportViolation(P1, "an interval of zero width is wrong: " + interval);
    }
  }

  private static boolean isZero(@Nullable String number) {
    return number != null && new BigDecimal(number).signum() == 0;
  }

  private void reportViolation(Promise promise, String message) {
    findings.addViolation(promise, "%s: %s", description, message);
  }
}
