package dev.cohash.bench.peak;

import dev.cohash.demo.client.LabeledAnswer;
import org.jspecify.annotations.Nullable;

/**
 * What one submitted query returned: an answer or an error.
 *
 * @param arrivalNanos the scheduled arrival, from which latency counts
 * @param acknowledgedBatchCount live batches acknowledged before the query was sent
 */
public record QueryRecord(
    String queryName,
    String sql,
    long arrivalNanos,
    long latencyNanos,
    int acknowledgedBatchCount,
    @Nullable LabeledAnswer answer,
    @Nullable String error) {
  boolean isExact() {
    return answer != null && answer.exact();
  }

  /** Returns the SQLSTATE of the error, and an empty text for an answer. */
  String getSqlState() {
    return error == null ? "" : error.substring(0, error.indexOf(' '));
  }

  /** Returns the share of all buckets that the answer counts, and 0 for an error. */
  public double getIncludedShare() {
    return answer == null ? 0 : answer.getIncludedShare();
  }
}
