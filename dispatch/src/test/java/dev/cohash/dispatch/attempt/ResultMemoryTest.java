package dev.cohash.dispatch.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.dispatch.protocol.SchedulingPolicy;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.rpc.RemoteError;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultMemoryTest {
  private static final long MIB = 1 << 20;

  private final MemoryPool pool = new MemoryPool(10 * MIB);
  private final List<RemoteError> errors = new ArrayList<>();
  private final ResultMemory results =
      new ResultMemory(
          pool,
          new Task(1, new byte[0], 0, 0, false, SchedulingPolicy.createInternal()),
          "partial results",
          Runnable::run,
          this::failTask);

  @Test
  void revocationFailsTheTaskInsteadOfASmallerQuery() {
    assertThat(results.setByteCount(9 * MIB)).isNull();
    MemoryAccount smallQuery = pool.openAccount();
    smallQuery.reserveBytes(2 * MIB, () -> {});
    assertThat(smallQuery.getReservedBytes()).isEqualTo(2 * MIB);
    assertThat(errors).map(RemoteError::sqlState).containsExactly(SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertThat(results.setByteCount(MIB)).isNotNull();
  }

  @Test
  void resultInAFullPoolRevokesALargerQuery() {
    MemoryAccount largeQuery = pool.openAccount();
    largeQuery.reserveBytes(10 * MIB, () -> {});
    assertThat(results.setByteCount(MIB / 8)).isNull();
    assertThat(largeQuery.isRevoked()).isFalse();
    assertThat(results.setByteCount(MIB)).isNull();
    assertThat(largeQuery.isRevoked()).isTrue();
  }

  @Test
  void smallResultIsChargedWhileThePoolHasRoom() {
    assertThat(results.setByteCount(MIB / 8)).isNull();
    assertThat(pool.getAvailableBytes()).isEqualTo(10 * MIB - MIB / 8);
  }

  private void failTask(RemoteError error) {
    errors.add(error);
    results.setByteCount(0);
  }
}
