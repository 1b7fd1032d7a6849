package dev.cohash.coordinator.dispatch;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.ClusterState;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.query.Requester;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** Runs the fragments of a coordinator's queries on the data nodes. Thread-safe. */
public final class QueryDispatcher {
  private final Requester requester;
  private final HealthMonitor health;
  private final Executor decoder;

  /** Creates the only dispatcher on {@code transport}. */
  public QueryDispatcher(Transport transport, HealthMonitor health) {
    this(
        transport,
        health,
        new SplittableRandom(new SecureRandom().nextLong()),
        Thread::startVirtualThread);
  }

  /** Creates a dispatcher that decodes results and completes futures on {@code decoder}. */
  QueryDispatcher(
      Transport transport, HealthMonitor health, RandomGenerator random, Executor decoder) {
    this.health = health;
    this.decoder = decoder;
    requester = new Requester(transport, health.getDetector(), random);
  }

  /**
   * Opens a query at the load version of {@code state}. The caller closes it.
   *
   * @param user shares capacity equally with other users under overload
   * @param samplePercent from 1 to 100; overload may shrink the sample further
   * @param deadlineNanos the {@link System#nanoTime} by which the whole query ends
   */
  public DispatchedQuery openQuery(
      ClusterState state, String user, double samplePercent, long deadlineNanos) {
    checkArgument(samplePercent > 0 && samplePercent <= 100, "samplePercent is %s", samplePercent);
    if (!state.placement().isAssigned()) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW, "the cluster is waiting for its initial data nodes");
    }
    int partitionCount = state.manifest().partitions().size();
    int sampleSize = (int) Math.ceil(partitionCount * samplePercent / 100);
    return new DispatchedQuery(
        requester.getTransport().getEventLoop(),
        decoder,
        state.manifest(),
        () ->
            new QueryContext(
                requester,
                health,
                state,
                health.getTopology(state),
                new PlannedSample(partitionCount, sampleSize, requester.getRandom())));
  }
}
