package dev.cohash.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class FuturesTest {
  @Test
  void reportsACommitAsUnknownUnlessTheLogRefusedIt() {
    assertCommitFailure(new RejectedExecutionException(), SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
    assertCommitFailure(
        new SqlException(SqlState.SERIALIZATION_FAILURE, "conflict"),
        SqlState.SERIALIZATION_FAILURE);
  }

  private static void assertCommitFailure(RuntimeException failure, SqlState expectedState) {
    assertThatThrownBy(() -> Futures.awaitCommit(CompletableFuture.failedFuture(failure)))
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.getSqlState()).isEqualTo(expectedState));
  }
}
