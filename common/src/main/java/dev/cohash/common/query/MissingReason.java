package dev.cohash.common.query;

import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;

/** Why a partition is absent from a result. */
public enum MissingReason {
  /** The planned sample excluded it. */
  SAMPLED,
  /** No replica was reachable and current. */
  DOWN,
  /** It was requested, but did not start by the deadline, or only waited for another partition. */
  LATE,
  /** One of its steps started, but no result arrived, so its absence may depend on its data. */
  CUT_OFF;

  /** Returns the counts that are not zero, such as "3 down, 1 late". */
  public static String formatCounts(Map<MissingReason, Integer> counts) {
    return formatCounts(counts, false);
  }

  /** {@code includesPartlyRead} states that some of the counted partitions were read in part. */
  public static String formatCounts(
      Map<MissingReason, Integer> counts, boolean includesPartlyRead) {
    return Arrays.stream(values())
        .filter(reason -> counts.getOrDefault(reason, 0) > 0)
        .map(
            reason ->
                counts.get(reason)
                    + " "
                    + switch (reason) {
                      case SAMPLED -> includesPartlyRead ? "not fully sampled" : "not sampled";
                      case DOWN -> "down";
                      case LATE -> "late";
                      case CUT_OFF -> "late while running";
                    })
        .collect(Collectors.joining(", "));
  }
}
