package dev.cohash.rpc.membership;

/** A coordinator's view of which data nodes respond. It lags a failure by a few seconds. */
public interface NodeHealth {
  /** Returns false only if the node is known to be down. Any thread may call it. */
  boolean isUp(int nodeId);
}
