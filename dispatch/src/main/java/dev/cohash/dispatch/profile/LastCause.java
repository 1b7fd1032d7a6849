package dev.cohash.dispatch.profile;

/** Why a node finished a round last. */
public enum LastCause {
  MORE_WORK("it had more work than most"),
  SLOW_MACHINE("it needed more time for the same work"),
  QUEUED("it waited for a core"),
  BLOCKED_REPLICA("its replica was blocked"),
  LATE_REQUEST("its request or report was delayed"),
  MERGING("it merged and sent its results"),
  SILENT("it stopped reporting"),
  FAILOVER("it replaced a failed node"),
  REPLICA_HEDGE("it hedged a blocked replica of another node"),
  NODE_HEDGE("it hedged a slow or silent node");

  private final String description;

  LastCause(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
