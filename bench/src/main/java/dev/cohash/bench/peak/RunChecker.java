package dev.cohash.bench.peak;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.cohash.bench.check.AnswerCheck;
import dev.cohash.bench.peak.PeakReport.Outcome;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;

/** Checks each answer of a run against the true result at its own load version. */
final class RunChecker {
  private final Reference reference;
  private final Set<Long> healthyArrivalNanos;
  private final double checkedPercent;

  RunChecker(Reference reference, Set<Long> healthyArrivalNanos, double checkedPercent) {
    this.checkedPercent = checkedPercent;
    this.reference = reference;
    this.healthyArrivalNanos = healthyArrivalNanos;
  }

  /** Returns the outcomes in order of arrival. */
  List<Outcome> checkAnswers(List<QueryRecord> records) throws IOException, SQLException {
    List<Outcome> outcomes = new ArrayList<>();
    Map<Long, List<QueryRecord>> recordsByVersion =
        records.stream()
            .collect(
                groupingBy(
                    record -> record.answer() == null ? 0 : record.answer().loadVersion(),
                    TreeMap::new,
                    toList()));
    for (Map.Entry<Long, List<QueryRecord>> entry : recordsByVersion.entrySet()) {
      reference.advanceToVersion(entry.getKey());
      entry.getValue().stream()
          .gather(Gatherers.mapConcurrent(reference.getConcurrency(), this::checkAnswer))
          .forEach(outcomes::add);
    }
    outcomes.sort(Comparator.comparingLong(outcome -> outcome.query().arrivalNanos()));
    return outcomes;
  }

  /** Returns the broken promises of a run that began at load version {@code startVersion}. */
  static List<String> listViolations(List<Outcome> outcomes, long startVersion) {
    List<String> violations = new ArrayList<>();
    for (Outcome outcome : outcomes) {
      QueryRecord record = outcome.query();
      LabeledAnswer answer = record.answer();
      if (answer == null || outcome.check() == null) {
        continue;
      }
      outcome.check().getViolations().stream()
          .limit(1)
          .forEach(violation -> violations.add("%s in %s".formatted(violation, record.sql())));
      if (answer.exact() && answer.loadVersion() < startVersion + record.acknowledgedBatchCount()) {
        violations.add(
            "P4: an exact answer at load version %d omits an acknowledged batch"
                .formatted(answer.loadVersion()));
      }
    }
    return violations;
  }

  /** An exact answer that is not drawn stands for itself, so that only its label is checked. */
  private ResultTable getExpectedRows(LabeledAnswer answer, String sql) throws SQLException {
    if (!answer.exact() || ThreadLocalRandom.current().nextDouble(100) < checkedPercent) {
      return reference.runQuery(sql);
    }
    return new ResultTable(answer.listQueryColumns(), answer.table().rows());
  }

  private Outcome checkAnswer(QueryRecord record) {
    AnswerCheck check = null;
    try {
      if (record.answer() != null) {
        check = new AnswerCheck(record.answer(), getExpectedRows(record.answer(), record.sql()));
      }
    } catch (SQLException e) {
      // The exact result may exceed a limit that the sample did not. The answer is then not useful.
      if (!ClusterReference.exceedsLimit(e)) {
        throw new IllegalStateException("the reference failed on " + record.sql(), e);
      }
    }
    return new Outcome(record, check, healthyArrivalNanos.contains(record.arrivalNanos()));
  }
}
