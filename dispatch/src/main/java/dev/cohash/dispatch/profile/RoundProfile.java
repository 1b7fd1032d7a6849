package dev.cohash.dispatch.profile;

import dev.cohash.dispatch.attempt.GroupMeter;
import dev.cohash.dispatch.protocol.AttemptTiming;
import dev.cohash.engine.profile.OperatorProfile;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.NodeInfo;
import java.util.ArrayList;
import java.util.List;

/**
 * Where the time of one round has gone.
 *
 * @param startNanos on the coordinator's clock
 * @param isCanceled whether the query has failed, or has stopped waiting for this round
 * @param operators empty unless the query {@link QueryProfile#profilesOperators}
 */
public record RoundProfile(
    Scope scope,
    long startNanos,
    long elapsedNanos,
    boolean isCanceled,
    NodeSummary nodes,
    List<OperatorProfile> operators) {

  /** What a round reads. */
  public enum Scope {
    /** Every bucket of every partition. */
    ALL,
    SAMPLE,
    /** The partitions that a filter names. */
    PRUNED,
    /** Only replicated tables. */
    REPLICATED,
    /** The ranges of an exchange. */
    EXCHANGE,
    /** The results that nodes hold of an earlier round. It has no timings of nodes. */
    MERGE;

    /** Returns the scope of a round that reads partitions. */
    public static Scope classifyRound(boolean isPruned, boolean isWholeSample) {
      return isPruned ? PRUNED : isWholeSample ? ALL : SAMPLE;
    }
  }

  /** Summarizes a round that ends at {@code nowNanos}, before its attempts are canceled. */
  public static RoundProfile fromMeters(
      Scope scope,
      long startNanos,
      long nowNanos,
      boolean isCanceled,
      List<GroupMeter> meters,
      ClusterState state) {
    List<AttemptTiming> attempts = new ArrayList<>();
    List<OperatorProfile> operators = new ArrayList<>();
    for (GroupMeter meter : meters) {
      attempts.addAll(meter.listTimings(startNanos, nowNanos));
      operators.addAll(meter.mergeOperators());
    }
    return fromAttempts(scope, startNanos, nowNanos, isCanceled, attempts, operators, state);
  }

  static RoundProfile fromAttempts(
      Scope scope,
      long startNanos,
      long nowNanos,
      boolean isCanceled,
      List<AttemptTiming> attempts,
      List<OperatorProfile> operators,
      ClusterState state) {
    long elapsedNanos = nowNanos - startNanos;
    return new RoundProfile(
        scope,
        startNanos,
        elapsedNanos,
        isCanceled,
        NodeSummary.summarizeAttempts(
            attempts, elapsedNanos, address -> findNodeId(state, address)),
        OperatorProfile.mergeTrees(operators));
  }

  /** Returns -1 if {@code state} has no node at {@code address}. */
  private static int findNodeId(ClusterState state, Address address) {
    return state.nodes().values().stream()
        .filter(node -> node.getAddress().equals(address))
        .mapToInt(NodeInfo::id)
        .findAny()
        .orElse(-1);
  }
}
