package dev.cohash.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.QueryFutures;
import dev.cohash.common.query.QueryThreads;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CheckpointsTest {
  private static final AtomicInteger CHECK_COUNT = new AtomicInteger();

  /** Its initializer lasts until a check has failed. */
  private static final class SlowClass {
    static final int VALUE = computeValue();

    private static int computeValue() {
      int initialCount = CHECK_COUNT.get();
      while (CHECK_COUNT.get() == initialCount) {
        Checkpoints.passCheckpoint();
      }
      return 7;
    }
  }

  @Test
  void cancellationPassesTheHandlersOfValueErrors() {
    assertThatThrownBy(
            () ->
                Checkpoints.runWithCheck(CheckpointsTest::failCheck, CheckpointsTest::loopForever))
        .isInstanceOf(SqlException.class)
        .hasMessage("canceled");
  }

  @Test
  void taskInheritsTheCheckOfItsCaller() {
    assertThatThrownBy(
            () ->
                Checkpoints.runWithCheck(
                    CheckpointsTest::failCheck,
                    () ->
                        QueryFutures.awaitResult(
                            QueryThreads.startTask(CheckpointsTest::loopForever))))
        .isInstanceOf(SqlException.class)
        .hasMessage("canceled");
  }

  @Test
  void cancellationDoesNotFailAClassInitializer() {
    assertThat(Checkpoints.runWithCheck(CheckpointsTest::failCheck, () -> SlowClass.VALUE))
        .isEqualTo(7);
  }

  private static void failCheck() {
    CHECK_COUNT.incrementAndGet();
    throw new SqlException(SqlState.QUERY_CANCELED, "canceled");
  }

  private static Object loopForever() {
    while (true) {
      try {
        Checkpoints.passCheckpoint();
      } catch (SqlException _) {
        // As in constant folding, which leaves an error to the rows that evaluate the call.
      }
    }
  }
}
