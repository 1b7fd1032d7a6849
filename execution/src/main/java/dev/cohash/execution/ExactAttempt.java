package dev.cohash.execution;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.dispatch.coordinator.DispatchedQuery;
import dev.cohash.dispatch.wave.Activity;
import dev.cohash.estimation.Answer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;

/**
 * An execution of a last wave without the statistics for intervals. It has an answer only if every
 * bucket is counted. It runs alone at first, and then beside the execution that can estimate.
 * Thread-safe.
 */
final class ExactAttempt {
  private final Consumer<Activity> activityListener;
  private final CountDownLatch headStartEnd = new CountDownLatch(1);

  /** Is never completed if the attempt fails: the other execution reports any error. */
  private final CompletableFuture<Answer> answer = new CompletableFuture<>();

  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();

  /** If so, only the final plan remains, and the head start doubles. */
  private volatile boolean hasEndedRounds;

  /** {@code activityListener} is that of the last wave. */
  ExactAttempt(Consumer<Activity> activityListener) {
    this.activityListener = activityListener;
  }

  CompletableFuture<Answer> getAnswer() {
    return answer;
  }

  /** Slow nodes end the head start, since the answer may have to do without them. */
  void recordActivity(Activity activity) {
    hasEndedRounds = activity == Activity.COORDINATOR;
    if (activity == Activity.NONE) {
      headStartEnd.countDown();
    } else if (headStartEnd.getCount() > 0) {
      activityListener.accept(activity);
    }
  }

  /**
   * Returns when {@code execution} or its head start ends. Closes {@code rounds} if it fails or is
   * canceled.
   */
  void awaitHeadStart(
      CompletableFuture<Answer> execution, DispatchedQuery rounds, QueryBudget budget) {
    var _ = cancellation.thenRun(rounds::close);
    var _ =
        execution.whenComplete(
            (exact, failure) -> {
              if (failure == null) {
                answer.complete(exact);
              } else {
                rounds.close();
              }
              headStartEnd.countDown();
            });
    Duration headStart = Duration.ofNanos(budget.getExactHeadStartNanos());
    if (!Uninterruptibles.awaitUninterruptibly(headStartEnd, headStart) && hasEndedRounds) {
      var _ = Uninterruptibles.awaitUninterruptibly(headStartEnd, headStart);
    }
    headStartEnd.countDown();
  }

  void cancelAttempt() {
    cancellation.complete(null);
  }
}
