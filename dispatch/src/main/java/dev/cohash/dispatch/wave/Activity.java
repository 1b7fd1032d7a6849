package dev.cohash.dispatch.wave;

/** The resource that a running wave occupies. */
public enum Activity {
  /** It has no open round, so it plans, merges or estimates. */
  COORDINATOR,

  /** Responsive nodes execute or merge over a quarter of a round's sample. */
  NODES,

  /** It waits for a few slow nodes, or for silent or blocked ones. */
  NONE,
}
