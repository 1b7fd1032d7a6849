package dev.cohash.bench.coverage;

import dev.cohash.bench.check.AnswerCheck;
import dev.cohash.bench.check.LabeledAnswer;
import dev.cohash.bench.check.ResultTable;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Accumulates the checks of the approximate answers to one query. Thread-safe. */
public final class CoverageTally {
  private final List<Double> medianHalfWidths = new ArrayList<>();
  private final Set<String> violations = new LinkedHashSet<>();
  private long intervalCount;
  private long coveringCount;
  private long openCount;
  private long presentRowCount;
  private long wrongPresentRowCount;
  private int flagCount;
  private int needlessFlagCount;

  /** Adds one answer; an exact one is only checked for being right. */
  public void addAnswer(LabeledAnswer answer, ResultTable truth) {
    AnswerCheck check = new AnswerCheck(answer, truth);
    synchronized (this) {
      violations.addAll(check.getViolations());
      if (answer.exact()) {
        return;
      }
      medianHalfWidths.add(check.getMedianHalfWidth());
      intervalCount += check.getIntervalCount();
      coveringCount += check.getCoveringIntervalCount();
      openCount += check.getOpenIntervalCount();
      presentRowCount += check.getPresentRowCount();
      wrongPresentRowCount += check.getWrongPresentRowCount();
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
    flagCount += other.flagCount;
    needlessFlagCount += other.needlessFlagCount;
  }

  public synchronized int getAnswerCount() {
    return medianHalfWidths.size();
  }

  public synchronized List<String> getViolations() {
    return List.copyOf(violations);
  }

  /** Returns the share of intervals that contain the true value; 1 if there is none. */
  public synchronized double getCoverage() {
    return 1 - divideCounts(intervalCount - coveringCount, intervalCount);
  }

  /** Returns the share of intervals with an open end. */
  public synchronized double getOpenShare() {
    return divideCounts(openCount, intervalCount);
  }

  /** Returns the share of {@code present} rows that are not in the true result. */
  public synchronized double getWrongPresentShare() {
    return divideCounts(wrongPresentRowCount, presentRowCount);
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
