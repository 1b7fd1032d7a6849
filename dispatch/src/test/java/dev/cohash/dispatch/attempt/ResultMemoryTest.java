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

  private void failTask(RemoteError error) {
    errors.add(error);
    results.setByteCount(0);
  }
}
