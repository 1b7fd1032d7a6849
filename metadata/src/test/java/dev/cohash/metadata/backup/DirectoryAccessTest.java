package dev.cohash.metadata.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DirectoryAccessTest {
  private static final Path PATH = Path.of("/backups");
  private static final DirectoryAccess CANCELLED_ACCESS =
      new DirectoryAccess(PATH, () -> true, Duration.ofHours(1));

  private final Semaphore fileSystem = new Semaphore(0);

  @AfterEach
  void releaseThread() {
    fileSystem.release();
  }

  @Test
  void failsAfterTheStallTimeout() {
    DirectoryAccess access = new DirectoryAccess(PATH, () -> false, Duration.ofMillis(200));

    assertThatThrownBy(() -> access.callOperation(this::blockThread))
        .hasMessageStartingWith("/backups has not responded")
        .extracting(failure -> ((SqlException) failure).getSqlState())
        .isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
  }

  @Test
  void cancellationEndsAStall() {
    assertThatThrownBy(() -> CANCELLED_ACCESS.callOperation(this::blockThread))
        .extracting(failure -> ((SqlException) failure).getSqlState())
        .isEqualTo(SqlState.QUERY_CANCELED);
  }

  @Test
  void returnsTheOutcomeOfAnOperationDespiteACancellation() throws IOException {
    assertThat(CANCELLED_ACCESS.callOperation(() -> "index")).isEqualTo("index");
    assertThatThrownBy(
            () ->
                CANCELLED_ACCESS.callOperation(
                    () -> {
                      throw new NoSuchFileException("index");
                    }))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void cleanupLeavesABlockedOperationRunning() throws IOException {
    CANCELLED_ACCESS.runCleanup(this::blockThread);

    assertThat(fileSystem.hasQueuedThreads()).isTrue();
  }

  private boolean blockThread() {
    fileSystem.acquireUninterruptibly();
    return true;
  }
}
