package dev.cohash.estimation;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.query.MissingReason;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * States how much of the data an answer reflects.
 *
 * @param includedPartitionCount the partitions with a counted bucket, in the fragment with the
 *     fewest
 * @param countedBucketCount the buckets of all partitions, in the fragment that contributes the
 *     least data
 * @param resultSample the part of that fragment's result that the answer uses
 * @param missingPartitionCounts the partitions of which that fragment lacks a bucket, each under
 *     one reason; no count is zero
 * @param groupsPossiblyMissing false only if the true result provably has no further rows
 */
public record AnswerLabel(
    int includedPartitionCount,
    int totalPartitionCount,
    int countedBucketCount,
    ResultSample resultSample,
    Map<MissingReason, Integer> missingPartitionCounts,
    long loadVersion,
    VersionStatus versionStatus,
    boolean groupsPossiblyMissing) {

  public boolean isExact() {
    return versionStatus.isComplete() && getIncludedPercent() == 100;
  }

  /** Returns the share of all data that the answer uses, rounded down; under 100 for any sample. */
  public int getIncludedPercent() {
    int percent =
        (int)
            (100L
                * countedBucketCount
                * resultSample.share()
                / ((long) totalPartitionCount * Buckets.COUNT));
    return resultSample.isComplete() ? percent : Math.min(percent, 99);
  }

  /** Returns the share of all data that the answer uses. */
  public double getIncludedShare() {
    return countedBucketCount * resultSample.share() / ((long) totalPartitionCount * Buckets.COUNT);
  }

  AnswerLabel flagMissingGroups() {
    return new AnswerLabel(
        includedPartitionCount,
        totalPartitionCount,
        countedBucketCount,
        resultSample,
        missingPartitionCounts,
        loadVersion,
        versionStatus,
        true);
  }

  /** Returns the value of the {@code _answer} column. */
  public String getAnswerKind() {
    return isExact() ? "exact" : "approximate";
  }

  /** Returns the message of the NOTICE that accompanies the answer. */
  public String formatNotice() {
    String notice =
        "%s answer: %d of %d partitions at load version %d"
            .formatted(getAnswerKind(), includedPartitionCount, totalPartitionCount, loadVersion);
    if (isExact()) {
      return notice;
    }
    return "%s (%s); %d%% of the data is included; intervals are at 95%% confidence%s"
        .formatted(
            notice,
            formatReasons(),
            getIncludedPercent(),
            groupsPossiblyMissing ? "; groups are possibly missing" : "");
  }

  /** Returns why the answer is not exact, such as "3 down, 1 late". */
  public String formatReasons() {
    int missingCount = missingPartitionCounts.values().stream().mapToInt(count -> count).sum();
    boolean includesPartlyRead = missingCount > totalPartitionCount - includedPartitionCount;
    return Stream.concat(
            Stream.of(MissingReason.formatCounts(missingPartitionCounts, includesPartlyRead)),
            versionStatus.listReasons().stream())
        .filter(reason -> !reason.isEmpty())
        .collect(Collectors.joining(", "));
  }
}
