package dev.cohash.estimation;

import dev.cohash.common.query.MissingReason;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * States how much of the data an answer reflects.
 *
 * @param includedPartitionCount the partitions that every round counted
 * @param missingPartitionCounts the other partitions, each under one reason; no count is zero
 * @param groupsPossiblyMissing false only if the true result provably has no further rows
 */
public record AnswerLabel(
    int includedPartitionCount,
    int totalPartitionCount,
    Map<MissingReason, Integer> missingPartitionCounts,
    long loadVersion,
    VersionStatus versionStatus,
    boolean groupsPossiblyMissing) {

  public boolean isExact() {
    return versionStatus.isComplete() && includedPartitionCount == totalPartitionCount;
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
    return "%s (%s); intervals are at 95%% confidence%s"
        .formatted(
            notice, formatReasons(), groupsPossiblyMissing ? "; groups are possibly missing" : "");
  }

  /** Returns why the answer is not exact, such as "3 down, 1 late". */
  public String formatReasons() {
    return Stream.concat(
            Stream.of(MissingReason.formatCounts(missingPartitionCounts)),
            versionStatus.listReasons().stream())
        .filter(reason -> !reason.isEmpty())
        .collect(Collectors.joining(", "));
  }
}
