package dev.cohash.load.context;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** Which nodes the batches of one coordinator should not count on. Thread-safe. */
public final class NodeSuspicions {
  private final IntPredicate isNodeUp;
  private final Multiset<Integer> stragglerNodeIds = ConcurrentHashMultiset.create();

  public NodeSuspicions(IntPredicate isNodeUp) {
    this.isNodeUp = isNodeUp;
  }

  /** Returns the verdict of the heartbeats. */
  public boolean isUp(int nodeId) {
    return isNodeUp.test(nodeId);
  }

  /** Returns whether the node is up, and no straggling request to it is outstanding. */
  public boolean isResponsive(int nodeId) {
    return isUp(nodeId) && !stragglerNodeIds.contains(nodeId);
  }

  /** Suspects a node until {@code response} completes. */
  public void addStraggler(int nodeId, CompletableFuture<?> response) {
    stragglerNodeIds.add(nodeId);
    var _ = response.whenComplete((_, _) -> stragglerNodeIds.remove(nodeId));
  }
}
