package dev.cohash.metadata.state;

import static dev.cohash.metadata.Fixtures.assertSqlState;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.replication.PendingDelta;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StagingTest {
  private static final PendingDelta DELTA = new PendingDelta(1, 1, 0, List.of(0, 1));

  @Test
  void refusesBatchesAtAMillionPendingDeltasOverAllPartitions() {
    List<PendingDelta> deltas = Collections.nCopies(999_999, DELTA);

    assertThatNoException()
        .isThrownBy(new Staging(1, Set.of(), Map.of(0, deltas), Map.of())::checkBacklog);
    assertSqlState(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        new Staging(1, Set.of(), Map.of(0, deltas, 1, List.of(DELTA)), Map.of())::checkBacklog);
  }
}
