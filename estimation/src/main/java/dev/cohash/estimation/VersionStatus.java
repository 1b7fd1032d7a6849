package dev.cohash.estimation;

import java.util.ArrayList;
import java.util.List;

/**
 * Whether the load version that a query reads has every acknowledged row. If it may not, no answer
 * is exact, however many partitions respond.
 *
 * @param hasQuorum whether a quorum confirmed that the version is the latest
 * @param incompletePartitionCount partitions whose lost rows were discarded and not yet reloaded
 * @param quorumHint tells an operator how to regain the quorum; empty if there is one
 */
public record VersionStatus(boolean hasQuorum, int incompletePartitionCount, String quorumHint) {
  public static final VersionStatus COMPLETE = new VersionStatus(true, 0);

  public VersionStatus(boolean hasQuorum, int incompletePartitionCount) {
    this(hasQuorum, incompletePartitionCount, "");
  }

  public boolean isComplete() {
    return hasQuorum && incompletePartitionCount == 0;
  }

  /** Returns why the version is not complete, as the reasons of a label. */
  List<String> listReasons() {
    List<String> reasons = new ArrayList<>();
    if (!hasQuorum) {
      reasons.add("no quorum");
    }
    if (incompletePartitionCount > 0) {
      reasons.add(incompletePartitionCount + " incomplete: the intervals exclude their lost rows");
    }
    return reasons;
  }
}
