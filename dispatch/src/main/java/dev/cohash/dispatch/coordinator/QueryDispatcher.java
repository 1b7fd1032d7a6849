package dev.cohash.dispatch.coordinator;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.dispatch.attempt.Requester;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.ClusterState;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;

/** Runs the fragments of a coordinator's queries on the data nodes. Thread-safe. */
public final class QueryDispatcher {
  private final Requester requester;
  private final HealthMonitor health;
  private final AdmissionController admission;
  private final Executor decoder;

  /** Creates the only dispatcher on {@code transport}. */
  public QueryDispatcher(Transport transport, HealthMonitor health) {
    this(
        transport,
        health,
        new SplittableRandom(new SecureRandom().nextLong()),
        Executors.newCachedThreadPool(Thread.ofPlatform().name("decoder-", 0).daemon().factory()));
  }

  /** Creates a dispatcher that decodes results and completes futures on {@code decoder}. */
  QueryDispatcher(
      Transport transport, HealthMonitor health, RandomGenerator random, Executor decoder) {
    this.health = health;
    this.decoder = decoder;
    requester = new Requester(transport, health.getDetector(), random);
    admission = new AdmissionController(transport.getEventLoop());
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
    return openQuery(
        state, new Demand(user, samplePercent / 100, false, createBudget(deadlineNanos)));
  }

  /** Returns the number of open queries that have asked for partitions. */
  public int getQueryCount() {
    return admission.getQueryCount();
  }

  private QueryBudget createBudget(long deadlineNanos) {
    return new QueryBudget(requester.getTransport().getEventLoop().getTimeNanos(), deadlineNanos);
  }

  private DispatchedQuery openQuery(ClusterState state, Demand demand) {
    if (!state.placement().isAssigned()) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW, "the cluster is waiting for its initial data nodes");
    }
    return new DispatchedQuery(
        state,
        demand,
        requester.getTransport().getEventLoop(),
        decoder,
        new QueryRounds(requester, health, admission, state, demand));
  }

  /** Opens a query that overload may delay, even past its deadline, but never samples. */
  public DispatchedQuery openExactQuery(ClusterState state, String user, long deadlineNanos) {
    return openQuery(state, new Demand(user, 1, true, createBudget(deadlineNanos)));
  }
}
