package dev.cohash.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.cohash.metadata.state.CoordinatorSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryGuardTest {
  private static final LogPosition COMMITTED = new LogPosition(4, 90);
  private static final LogPosition LAST = new LogPosition(4, 100);
  private static final LogStatus INTACT = new LogStatus(5, LAST, COMMITTED, 100, true, false);
  private static final LogStatus WIPED =
      new LogStatus(0, LogPosition.NONE, LogPosition.NONE, -1, false, true);
  private static final CoordinatorSet THREE_MEMBERS = new CoordinatorSet(Set.of(0, 1, 2), Set.of());
  private static final CoordinatorSet FIVE_MEMBERS =
      new CoordinatorSet(Set.of(0, 1, 2, 3, 4), Set.of());

  @TempDir Path directory;

  @Test
  void emptyDiskNeedsAMemberOfEveryEarlierMajority() {
    RecoveryGuard guard = new RecoveryGuard(directory, 0);
    assertThat(guard.acceptStatuses(Map.of(1, INTACT, 2, INTACT, 3, WIPED), FIVE_MEMBERS))
        .isFalse();
    assertThatIOException().isThrownBy(() -> guard.checkLeader(9));
    assertThatIOException().isThrownBy(() -> guard.checkCandidate(9, true, LAST));
    assertThat(guard.acceptStatuses(Map.of(1, INTACT, 2, INTACT, 3, INTACT), FIVE_MEMBERS))
        .isTrue();
  }

  @Test
  void emptyDiskContradictsNothingThatItMayHavePromised() throws IOException {
    RecoveryGuard guard = new RecoveryGuard(directory, 0);
    guard.acceptStatuses(Map.of(1, INTACT, 2, WIPED), THREE_MEMBERS);
    assertThatIOException().isThrownBy(() -> guard.checkLeader(4));
    assertThatIOException().isThrownBy(() -> guard.checkCandidate(5, false, LAST));
    assertThatIOException().isThrownBy(() -> guard.checkCandidate(6, false, COMMITTED));
    assertThatNoException().isThrownBy(() -> guard.checkLeader(5));
    assertThatNoException().isThrownBy(() -> guard.checkCandidate(6, false, LAST));
    assertThat(guard.updateStatus(5, COMMITTED, COMMITTED, 90).readIndex()).isEqualTo(100);
  }

  @Test
  void diskCountsAsEmptyAcrossRestartsUntilItHasCaughtUp() throws IOException {
    RecoveryGuard guard = new RecoveryGuard(directory, 0);
    guard.acceptStatuses(Map.of(1, INTACT, 2, INTACT), THREE_MEMBERS);
    guard.updateStatus(5, COMMITTED, COMMITTED, 90);
    assertThat(new RecoveryGuard(directory, 0).acceptStatuses(Map.of(1, INTACT), THREE_MEMBERS))
        .isFalse();

    guard.updateStatus(5, LAST, COMMITTED, 100);
    RecoveryGuard restarted = new RecoveryGuard(directory, 0);
    assertThat(restarted.acceptStatuses(Map.of(1, INTACT), THREE_MEMBERS)).isTrue();
    assertThatNoException().isThrownBy(() -> restarted.checkCandidate(6, false, COMMITTED));
    assertThatIOException()
        .isThrownBy(() -> restarted.checkCandidate(6, false, new LogPosition(4, 89)));
  }
}
