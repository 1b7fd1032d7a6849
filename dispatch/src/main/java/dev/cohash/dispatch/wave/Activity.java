package dev.cohash.dispatch.wave;

/** The resource that a running wave occupies. */
public enum Activity {
  /** It has no open round, so it plans, merges or estimates. */
  COORDINATOR("on the coordinator"),

  /** Responsive nodes execute or merge over a quarter of a round's sample. */
  NODES("on the nodes"),

  /** It waits for a few slow nodes, or for silent or blocked ones. */
  NONE("waiting for slow nodes");

  private final String description;

  Activity(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }
}
