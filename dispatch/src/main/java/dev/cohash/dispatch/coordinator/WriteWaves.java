package dev.cohash.dispatch.coordinator;

import com.google.common.collect.Lists;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.wave.Activity;
import dev.cohash.dispatch.wave.RetryCause;
import dev.cohash.dispatch.wave.Wave;
import dev.cohash.dispatch.wave.WaveAnswer;
import dev.cohash.dispatch.wave.WaveRunner;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.PartitionSet;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a write as the last wave of an exact query. The scheduler thus admits it, ends it at its
 * deadline and retries it. Each retry runs only the partitions that the sink has not accepted.
 * Confined to the event loop.
 */
final class WriteWaves implements WaveRunner<PartitionSet> {
  private final EventLoop eventLoop;
  private final WriteRequest request;
  private final WriteSink sink;
  private final Function<ClusterState, QueryContext> contextFactory;
  private final SqlException missingError =
      new SqlException(SqlState.SERIALIZATION_FAILURE, "some partitions of the write are missing");

  private PartitionSet pending;
  private @Nullable WriteRound round;
  private boolean hasProgressed;

  /** The end of the last round that made progress or lacked memory, or else of the first. */
  private OptionalLong progressNanos = OptionalLong.empty();

  private boolean isClosed;

  WriteWaves(
      EventLoop eventLoop,
      WriteRequest request,
      WriteSink sink,
      Function<ClusterState, QueryContext> contextFactory) {
    this.eventLoop = eventLoop;
    this.request = request;
    this.sink = sink;
    this.contextFactory = contextFactory;
    pending = request.partitions();
  }

  @Override
  public CompletableFuture<WaveAnswer<PartitionSet>> startWave(
      Wave wave, Consumer<Activity> activityListener) {
    if (isClosed) {
      return CompletableFuture.failedFuture(missingError);
    }
    ClusterState state = sink.getState();
    QueryContext context = contextFactory.apply(state);
    state.nodes().values().stream()
        .filter(node -> sink.isAvoided(node.id()))
        .forEach(node -> context.lostHolders().add(node.getAddress()));
    boolean asksAllReplicas = request.runsOnAllReplicas() && round == null;
    round = new WriteRound(context, request, sink::getState, activityListener);
    return round.startRound(pending, asksAllReplicas).thenCompose(this::acceptOutcome);
  }

  private CompletableFuture<WaveAnswer<PartitionSet>> acceptOutcome(WriteRound.Outcome outcome) {
    if (isClosed) {
      return CompletableFuture.failedFuture(missingError);
    }
    SqlException error = outcome.error() == null ? null : outcome.error().toException();
    if (error != null && !RetryCause.isContentionError(error)) {
      return CompletableFuture.failedFuture(error);
    }
    return sink.acceptResults(Lists.transform(outcome.results(), PartialResult::rows))
        .thenApplyAsync(accepted -> finishWave(accepted, error), eventLoop);
  }

  /** Throws unless all partitions are done. */
  private WaveAnswer<PartitionSet> finishWave(
      PartitionSet accepted, @Nullable SqlException contentionError) {
    pending = pending.minus(accepted);
    if (pending.isEmpty()) {
      return new WaveAnswer<>(request.partitions(), 1, 1);
    }
    long nowNanos = eventLoop.getTimeNanos();
    hasProgressed = !accepted.isEmpty();
    if (hasProgressed || contentionError != null || progressNanos.isEmpty()) {
      progressNanos = OptionalLong.of(nowNanos);
    }
    if (contentionError != null) {
      throw contentionError;
    }
    sink.checkMissing(pending, Duration.ofNanos(nowNanos - progressNanos.getAsLong()));
    throw missingError;
  }

  /**
   * The retries after contention are limited, which must not limit the size of a write. So a round
   * that has finished a partition does not count.
   */
  @Override
  public Optional<RetryCause> findRetryCause(SqlException error, boolean wasConcurrent) {
    if (RetryCause.isContentionError(error)) {
      return Optional.of(hasProgressed ? RetryCause.MISSING_PARTITIONS : RetryCause.CONTENTION);
    }
    return Optional.of(RetryCause.MISSING_PARTITIONS).filter(_ -> error.equals(missingError));
  }

  @Override
  public boolean isWrite() {
    return true;
  }

  /** Called once the write has a result, and never before, since it has no smaller answer. */
  @Override
  public void stopLastWave() {
    isClosed = true;
    if (round != null) {
      round.finishRound();
    }
  }
}
