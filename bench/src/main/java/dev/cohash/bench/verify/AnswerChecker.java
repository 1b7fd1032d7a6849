package dev.cohash.bench.verify;

import static dev.cohash.bench.verify.Findings.Promise.P1;
import static dev.cohash.bench.verify.Findings.Promise.P3;
import static dev.cohash.bench.verify.Findings.Promise.P4;
import static dev.cohash.bench.verify.Findings.Promise.P5;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.bench.verify.Answer.Estimate;
import dev.cohash.bench.verify.Answer.Group;
import dev.cohash.bench.verify.ModelQuery.Aggregate;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks one answer against the true result at the load version that it states. */
final class AnswerChecker {
  private final Event.Request request;
  private final Answer answer;
  private final Map<String, Aggregate> trueGroups;
  private final Set<String> trueResultKeys;
  private final Findings findings;
  private final String description;
  private int intervalCount;
  private int coveringCount;

  AnswerChecker(Event.Query query, Map<String, Aggregate> trueGroups, Findings findings) {
    request = query.request();
    answer = Objects.requireNonNull(query.answer());
    this.trueGroups = trueGroups;
    trueResultKeys =
        Maps.filterValues(trueGroups, group -> group.rowCount() >= request.query().minRowCount())
            .keySet();
    this.findings = findings;
    description = "%s, %s, %s".formatted(request.getQueryName(), query.span(), answer.label());
  }

  void checkAnswer(int partitionCount) {
    checkLabel(partitionCount);
    Set<String> listedKeys = new HashSet<>();
    for (Group group : answer.groups()) {
      if (!group.label().equals(answer.label())) {
        reportViolation(P1, "a row has the label " + group.label());
      }
      if (group.groupKey() != null && !listedKeys.add(group.groupKey())) {
        reportViolation(P1, "group %s occurs twice".formatted(group.groupKey()));
      }
      if (answer.label().exact()) {
        checkExactGroup(group);
      } else {
        checkApproximateGroup(group);
      }
    }
    Set<String> absentKeys = Sets.difference(trueResultKeys, listedKeys);
    if (answer.label().exact()) {
      absentKeys.stream()
          .findFirst()
          .ifPresent(key -> reportViolation(P1, "group %s is absent".formatted(key)));
    } else if (answer.groups().isEmpty()) {
      reportViolation(P5, "an approximate answer has no row");
    } else if (!absentKeys.isEmpty()) {
      findings.incrementCount("answers that lack a true group");
      if (!answer.groups().stream().allMatch(Group::groupsPossiblyMissing)) {
        reportViolation(P5, "groups %s are absent without the flag".formatted(absentKeys));
      }
    }
  }

  /** Returns the number of intervals around an estimate that {@link #checkAnswer} found. */
  int getIntervalCount() {
    return intervalCount;
  }

  int getCoveringCount() {
    return coveringCount;
  }

  private void checkLabel(int partitionCount) {
    Answer.Label label = answer.label();
    if (label.partitionCount() != partitionCount
        || label.includedCount() > Math.ceilDiv(partitionCount * request.samplePercent(), 100)) {
      reportViolation(
          P1, "expected at most %d%% of %d".formatted(request.samplePercent(), partitionCount));
    }
    if (label.exact() && (label.includedCount() != partitionCount || !answer.hasQuorum())) {
      reportViolation(P1, "exact without every partition and a quorum");
    }
    if (request.requiresExact() && !label.exact()) {
      reportViolation(P1, "approximate in the exact answer mode");
    }
    if (label.includedCount() * 100 < partitionCount) {
      reportViolation(P3, "answered from fewer than 1% of partitions");
    }
    if (request.pinnedVersion() != null && request.pinnedVersion() != label.loadVersion()) {
      reportViolation(P4, "the query was pinned to version " + request.pinnedVersion());
    }
  }

  private void checkExactGroup(Group group) {
    Aggregate expected = trueGroups.get(group.groupKey());
    if (expected == null
        || !trueResultKeys.contains(group.groupKey())
        || !group.rowCount().equals(createExactEstimate(expected.rowCount()))
        || !group.total().equals(createExactEstimate(expected.total()))
        || !group.status().equals(Answer.PRESENT)
        || group.groupsPossiblyMissing()) {
      reportViolation(P1, "expected %s, found %s".formatted(expected, group));
    }
  }

  private void checkApproximateGroup(Group group) {
    Aggregate expected = trueGroups.get(group.groupKey());
    if (group.status().equals(Answer.POSSIBLY_MISSING)) {
      findings.incrementCount("possibly missing rows");
      if (group.rowCount().value() != null || group.total().value() != null) {
        reportViolation(P5, "a possibly missing row has an estimate: " + group);
      }
    } else if (expected == null) {
      reportViolation(P1, "the group does not exist at this version: " + group);
    } else if (expected.rowCount() > 0 && Objects.equals(group.rowCount().value(), 0.0)) {
      reportViolation(P5, "expected %s, found zero: %s".formatted(expected, group));
    } else {
      checkInterval(group.rowCount(), expected.rowCount());
      checkInterval(group.total(), expected.total());
    }
  }

  private void checkInterval(Estimate estimate, @Nullable Long trueValue) {
    if (trueValue == null) {
      return;
    }
    intervalCount++;
    if (estimate.containsValue(trueValue.doubleValue())) {
      coveringCount++;
    } else if (estimate.hasZeroWidth()) {
      reportViolation(P1, "%s claims a proven value, not %d".formatted(estimate, trueValue));
    }
  }

  private static Estimate createExactEstimate(@Nullable Long value) {
    Double number = value == null ? null : value.doubleValue();
    return new Estimate(number, number, number);
  }

  private void reportViolation(Findings.Promise promise, String message) {
    findings.addViolation(promise, "%s: %s", description, message);
  }
}
