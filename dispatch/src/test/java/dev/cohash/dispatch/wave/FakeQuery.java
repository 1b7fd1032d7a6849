package dev.cohash.dispatch.wave;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A submitted query whose waves a test completes. */
final class FakeQuery implements WaveRunner<String> {
  final CompletableFuture<WaveAnswer<String>> firstAnswer = new CompletableFuture<>();
  final CompletableFuture<WaveAnswer<String>> lastAnswer = new CompletableFuture<>();
  final CompletableFuture<Optional<WaveAnswer<String>>> groupAnswer = new CompletableFuture<>();
  final CompletableFuture<String> result;
  ExecutionPhase phase = ExecutionPhase.OTHER;
  Wave.@Nullable First firstWave;
  Wave.@Nullable Last lastWave;
  boolean hasGroupSample;

  /** That of the latest wave. */
  Consumer<Activity> activityListener = _ -> {};

  FakeQuery(WaveScheduler scheduler, Demand demand, ScanSize scanSize) {
    Supplier<CompletableFuture<String>> submission =
        () -> scheduler.submitQuery(demand, scanSize, this).getResult();
    CompletableFuture<String> outcome;
    try {
      outcome =
          scanSize.partitionCount() == 0
              ? submission.get()
              : scheduler.admitQuery(demand.user(), demand.budget(), submission);
    } catch (SqlException refusal) {
      outcome = CompletableFuture.failedFuture(refusal);
    }
    result = outcome;
  }

  void finishFirstWave(double usefulShare) {
    firstAnswer.complete(new WaveAnswer<>("first", 0.0125, usefulShare));
  }

  void finishLastWave(double includedShare) {
    lastAnswer.complete(new WaveAnswer<>("last", includedShare, 1));
  }

  void finishGroupSample() {
    groupAnswer.complete(Optional.of(new WaveAnswer<>("groups", 0.001, 1)));
  }

  void failLastWave(SqlState state) {
    lastAnswer.completeExceptionally(new SqlException(state, state.name()));
  }

  @Override
  public CompletableFuture<WaveAnswer<String>> startWave(Wave wave, Consumer<Activity> listener) {
    activityListener = listener;
    if (wave instanceof Wave.First first) {
      assertThat(firstWave).isNull();
      firstWave = first;
      return firstAnswer;
    }
    assertThat(lastWave).isNull();
    lastWave = (Wave.Last) wave;
    return lastAnswer;
  }

  @Override
  public CompletableFuture<Optional<WaveAnswer<String>>> startGroupSample() {
    hasGroupSample = true;
    return groupAnswer;
  }

  @Override
  public ExecutionPhase getPhase() {
    return phase;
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
    lastWave = null;
  }
}
