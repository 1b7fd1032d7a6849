package dev.cohash.bench.coverage;

import dev.cohash.bench.check.AnswerCheck;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Accumulates the checks of the approximate answers to one query. Thread-safe. */
public final class CoverageTally {
  private final List<Double> medianHalfWidths = new ArrayList<>();
  private final Set<String> violations = new LinkedHashSet<>();
  private final ErrorTally errors = new ErrorTally();
  private long intervalCount;
  private long coveringCount;
  private long openCount;
  private long presentRowCount;
  private long wrongPresentRowCount;
  private long missingRowBoundCount;
  private long coveringMissingRowBoundCount;
  private double wrongPresentShareSum;
  private int flagCount;
  private int needlessFlagCount;

  /** Adds one answer; an exact one is only checked for being right. */
  public void addAnswer(LabeledAnswer answer, ResultTable truth) {
    addAnswer(answer, truth, new AnswerCheck(answer, truth));
  }

  /** The same, for a caller that has the {@code check} of the answer. */
  public void addAnswer(LabeledAnswer answer, ResultTable truth, AnswerCheck check) {
    UnseenGroupCheck unseenGroups = new UnseenGroupCheck(answer.table(), truth);
    synchronized (this) {
      violations.addAll(check.getViolations());
      violations.addAll(unseenGroups.getViolations());
      if (answer.exact()) {
        return;
      }
      medianHalfWidths.add(check.getMedianHalfWidth());
      errors.addAnswer(check.getIntervals(), truth.rows().size());
      intervalCount += check.getIntervalCount();
      coveringCount += check.getCoveringIntervalCount();
      openCount += check.getOpenIntervalCount();
      presentRowCount += check.getPresentRowCount();
      wrongPresentRowCount += check.getWrongPresentRowCount();
      wrongPresentShareSum +=
          divideCounts(check.getWrongPresentRowCount(), check.getPresentRowCount());
      missingRowBoundCount += unseenGroups.getBoundCount();
      coveringMissingRowBoundCount += unseenGroups.getCoveringBoundCount();
      if (check.flagsMissingGroups()) {
        flagCount++;
        needlessFlagCount += check.getAbsentRowCount() == 0 ? 1 : 0;
      }
    }
  }

  public synchronized void addTally(CoverageTally other) {
    medianHalfWidths.addAll(other.medianHalfWidths);
    violations.addAll(other.violations);
    intervalCount += other.intervalCount;
    coveringCount += other.coveringCount;
    openCount += other.openCount;
    presentRowCount += other.presentRowCount;
    wrongPresentRowCount += other.wrongPresentRowCount;
    missingRowBoundCount += other.missingRowBoundCount;
    coveringMissingRowBoundCount += other.coveringMissingRowBoundCount;
    wrongPresentShareSum += other.wrongPresentShareSum;
    flagCount += other.flagCount;
    needlessFlagCount += other.needlessFlagCount;
  }

  /**
   * Returns the errors of the answers, which must have one true result; {@link #addTally} adds
   * none.
   */
  public ErrorTally getErrors() {
    return errors;
  }

  public synchronized int getAnswerCount() {
    return medianHalfWidths.size();
  }

  public synchronized long getPresentRowCount() {
    return presentRowCount;
  }

  public synchronized List<String> getViolations() {
    return List.copyOf(violations);
  }

  /**
   * Returns the share of closed intervals that contain the true value; 1 if there is none. An open
   * interval earns nothing, but a miss of its other end counts.
   */
  public synchronized double getCoverage() {
    return 1
        - divideCounts(
            intervalCount - coveringCount,
            Math.max(intervalCount - openCount, intervalCount - coveringCount));
  }

  /** Returns the same for the bounds of the true rows that were listed as possibly missing. */
  public synchronized double getMissingRowCoverage() {
    return 1
        - divideCounts(missingRowBoundCount - coveringMissingRowBoundCount, missingRowBoundCount);
  }

  /** Returns the share of answers that say that groups are possibly missing. */
  public synchronized double getFlaggedShare() {
    return divideCounts(flagCount, medianHalfWidths.size());
  }

  /** Returns the share of intervals with an open end. */
  public synchronized double getOpenShare() {
    return divideCounts(openCount, intervalCount);
  }

  /** Returns the share of {@code present} rows that are not in the true result. */
  public synchronized double getWrongPresentShare() {
    return divideCounts(wrongPresentRowCount, presentRowCount);
  }

  /**
   * Returns the mean of that share over the answers. Unlike the pooled share, it is not 100% for a
   * query whose true result is empty as soon as one answer has a {@code present} row.
   */
  public synchronized double getFalseDiscoveryRate() {
    return wrongPresentShareSum / Math.max(1, medianHalfWidths.size());
  }

  /** Returns the share of answers that were flagged although no true row was absent. */
  public synchronized double getNeedlessFlagShare() {
    return divideCounts(needlessFlagCount, flagCount);
  }

  /** Returns the median over the answers of their median relative half-width. */
  public synchronized double getMedianHalfWidth() {
    return medianHalfWidths.isEmpty()
        ? 0
        : medianHalfWidths.stream().sorted().toList().get(medianHalfWidths.size() / 2);
  }

  /** Returns the share of answers whose median relative half-width is at most {@code limit}. */
  public synchronized double getShareWithin(double limit) {
    return divideCounts(
        medianHalfWidths.stream().filter(width -> width <= limit).count(), medianHalfWidths.size());
  }

  private static double divideCounts(long count, long total) {
    return total == 0 ? 0 : (double) count / total;
  }
}
