package dev.cohash.dispatch.coordinator;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.query.SamplingUnit;
import dev.cohash.dispatch.wave.Activity;
import dev.cohash.dispatch.wave.Demand;
import dev.cohash.dispatch.wave.ExecutionPhase;
import dev.cohash.dispatch.wave.RetryCause;
import dev.cohash.dispatch.wave.Wave;
import dev.cohash.dispatch.wave.WaveAnswer;
import dev.cohash.dispatch.wave.WaveRunner;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs each wave of a simulated query as one round, followed by a final stage that takes core time.
 */
final class SimulatedWaves implements WaveRunner<FragmentResult> {
  private final SimulatedCluster cluster;
  private final Demand demand;
  private final Fragment fragment;
  private final SamplePrefix prefix = new SamplePrefix();
  private final List<DispatchedQuery> openWaves = new ArrayList<>();

  private @Nullable DispatchedQuery lastWave;

  /** The latest result with too few partitions for an answer. */
  private @Nullable FragmentResult insufficientResult;

  SimulatedWaves(SimulatedCluster cluster, Demand demand, Fragment fragment) {
    this.cluster = cluster;
    this.demand = demand;
    this.fragment = fragment;
  }

  /** Returns the round of the answer; for a refusal, its insufficient round if one has ended. */
  CompletableFuture<FragmentResult> submitQuery() {
    try {
      cluster.dispatcher.getScheduler().admitQuery(demand.user(), demand.budget(), () -> fragment);
    } catch (SqlException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    return cluster
        .dispatcher
        .getScheduler()
        .submitQuery(demand, cluster.getScanSize(), this)
        .getResult()
        .whenComplete((_, _) -> openWaves.forEach(DispatchedQuery::close))
        .exceptionallyCompose(
            error ->
                insufficientResult == null
                    ? CompletableFuture.failedFuture(error)
                    : CompletableFuture.completedFuture(insufficientResult));
  }

  @Override
  public CompletableFuture<WaveAnswer<FragmentResult>> startWave(
      Wave wave, Consumer<Activity> activityListener) {
    DispatchedQuery rounds =
        cluster.dispatcher.openWave(
            cluster.state, demand, cluster.getScanSize(), wave, prefix, activityListener);
    openWaves.add(rounds);
    cluster.startedWaveCount++;
    if (wave instanceof Wave.Last) {
      lastWave = rounds;
    }
    return rounds
        .runFragment(
            fragment, demand.budget().getRoundEndNanos(cluster.simulation.getTimeNanos(), 0))
        .thenApply(this::assessResult)
        .thenCompose(answer -> cluster.runFinalStage().thenApply(_ -> answer));
  }

  private WaveAnswer<FragmentResult> assessResult(FragmentResult result) {

    cluster.cutOffWaveCount +=
        result.missingPartitions().containsKey(MissingReason.CUT_OFF) ? 1 : 0;
    double share =
        result.units().stream().mapToInt(SamplingUnit::bucketCount).sum()
            / (double) (cluster.partitionCount * Buckets.COUNT);
    if (demand.requiresExact()
        ? share < 1
        : 100 * result.includedPartitions().cardinality() < cluster.partitionCount) {
      insufficientResult = result;
      throw new SqlException(SqlState.INSUFFICIENT_RESOURCES, "too few partitions responded");
    }
    return new WaveAnswer<>(result, share, cluster.usefulShare);
  }

  @Override
  public CompletableFuture<Optional<WaveAnswer<FragmentResult>>> startGroupSample() {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  @Override
  public ExecutionPhase getPhase() {
    return ExecutionPhase.OTHER;
  }

  @Override
  public boolean isAvoidableBySample(SqlException error) {
    return error.getSqlState() == SqlState.INSUFFICIENT_RESOURCES;
  }

  @Override
  public Optional<RetryCause> findRetryCause(SqlException error, boolean wasConcurrent) {
    return Optional.empty();
  }

  @Override
  public void stopLastWave() {
    requireNonNull(lastWave).cancelQuery();
  }
}
