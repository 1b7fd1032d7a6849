package dev.cohash.dispatch.profile;

import dev.cohash.dispatch.protocol.AttemptTiming;
import dev.cohash.dispatch.protocol.Timings;
import dev.cohash.engine.profile.OperatorProfile;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.cluster.ClusterState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Profiles a round that consists of one request for each range. Thread-safe. */
public final class RangeMeter {
  private final QueryProfile profile;
  private final ClusterState state;
  private final EventLoop eventLoop;
  private final long startNanos;
  private final List<AttemptTiming> requests = new ArrayList<>();
  private final List<OperatorProfile> operators = new ArrayList<>();

  /** The round starts now. */
  public RangeMeter(QueryProfile profile, ClusterState state, EventLoop eventLoop) {
    this.profile = profile;
    this.state = state;
    this.eventLoop = eventLoop;
    startNanos = eventLoop.getTimeNanos();
  }

  /** Records a response that has just arrived, to the request sent at {@code requestNanos}. */
  public synchronized void recordResponse(
      Address node, long requestNanos, long resultBytes, @Nullable Timings timings) {
    if (timings == null) {
      return;
    }
    long endNanos = eventLoop.getTimeNanos() - startNanos;
    requests.add(
        new AttemptTiming(
            requests.size(),
            node,
            AttemptTiming.Purpose.FIRST,
            AttemptTiming.Status.DELIVERED,
            0,
            requestNanos - startNanos,
            Math.max(requestNanos - startNanos, endNanos - timings.elapsedNanos()),
            endNanos,
            timings.blockedNanos(),
            resultBytes,
            timings.usage()));
    operators.addAll(timings.operators());
  }

  /** Returns a future that completes as {@code round} does, once the profile has that round. */
  public <T> CompletableFuture<T> recordRound(
      RoundProfile.Scope scope, CompletableFuture<T> round) {
    return round.whenComplete((_, failure) -> finishRound(scope, failure != null));
  }

  private synchronized void finishRound(RoundProfile.Scope scope, boolean isCanceled) {
    profile.addRound(
        RoundProfile.fromAttempts(
            scope, startNanos, eventLoop.getTimeNanos(), isCanceled, requests, operators, state));
  }
}
