package dev.cohash.engine.expression.scalar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.query.UninterruptibleCalls;
import dev.cohash.common.type.DataType;
import java.math.BigDecimal;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ConstantEvaluatorTest {
  private static final BigDecimal LARGE_NUMERIC = BigDecimal.TEN.pow(6_000);

  /** Nested calls block every thread of the pool, so only the cancellation can end the wait. */
  @Test
  @Timeout(120)
  void cancellationEndsTheWaitForAnOperationOnALargeNumeric() throws InterruptedException {
    int threadCount = Runtime.getRuntime().availableProcessors();
    CountDownLatch startedCalls = new CountDownLatch(threadCount);
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    Runnable blockingCall =
        () ->
            UninterruptibleCalls.runCall(
                () ->
                    UninterruptibleCalls.runCall(
                        () -> {
                          startedCalls.countDown();
                          return release.join();
                        }));
    Runnable failingCheck =
        () -> {
          throw new SqlException(SqlState.QUERY_CANCELED, "canceled");
        };
    assertThat(computeRemainder(3)).isEqualTo(BigDecimal.ONE);
    try {
      for (int index = 0; index < threadCount; index++) {
        Thread.ofPlatform().daemon().start(blockingCall);
      }
      startedCalls.await();

      assertThatThrownBy(() -> Checkpoints.runWithCheck(failingCheck, () -> computeRemainder(3)))
          .hasMessage("canceled");
    } finally {
      release.complete(true);
    }
  }

  @Test
  void operationOnALargeNumericKeepsItsSqlState() {
    assertThatThrownBy(() -> computeRemainder(0))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.DIVISION_BY_ZERO);
  }

  private static @Nullable Object computeRemainder(long divisor) {
    return ConstantEvaluator.evaluateConstant(
        Call.createCall(
            DataType.NUMERIC,
            ScalarFunction.MODULO,
            new Literal(DataType.NUMERIC, LARGE_NUMERIC),
            new Literal(DataType.NUMERIC, BigDecimal.valueOf(divisor))));
  }
}
