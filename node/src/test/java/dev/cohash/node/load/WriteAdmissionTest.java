package dev.cohash.node.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryPool;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A job of the role "analyst" runs until the test ends it. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WriteAdmissionTest {
  private final MemoryPool pool = new MemoryPool(100);
  private final WriteAdmission admission = new WriteAdmission(pool);
  private final WriteJob slowJob = new WriteJob(pool, "analyst");
  private final CompletableFuture<Boolean> slowEnd = new CompletableFuture<>();

  @BeforeEach
  void startSlowJob() {
    CompletableFuture<Boolean> slowStart = new CompletableFuture<>();
    Thread.startVirtualThread(
        () ->
            admission.runJob(slowJob, 20, false, () -> slowStart.complete(true) && slowEnd.join()));
    slowStart.join();
  }

  @AfterEach
  void stopSlowJob() {
    slowEnd.complete(true);
  }

  @Test
  void revocationBesideAnotherRoleIsFinal() {
    assertThat(runJob("feed", 0)).isTrue();
    revokeSlowJob();

    assertSqlState(() -> slowJob.awaitProgress(0, false), SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @Test
  void revocationBesideTheSameRoleIsRetryable() {
    assertThat(runJob("analyst", 0)).isTrue();
    revokeSlowJob();

    assertSqlState(() -> slowJob.awaitProgress(0, false), SqlState.OUT_OF_MEMORY);
  }

  @Test
  void revocationOfASmallJobIsRetryable() {
    for (int index = 0; index < 8; index++) {
      pool.openAccount().reserveBytes(10, () -> {});
    }
    assertThat(pool.openAccount().tryClaimBytes(5)).isTrue();

    assertSqlState(() -> slowJob.awaitProgress(0, false), SqlState.OUT_OF_MEMORY);
  }

  @Test
  void defersAFragmentThatExceedsTheShareOfItsRole() {
    assertSqlState(() -> runJob("analyst", 10), SqlState.CONFIGURATION_LIMIT_EXCEEDED);
    assertThat(runJob("analyst", 5)).isTrue();
    assertThat(runJob("feed", 40)).isTrue();
  }

  @Test
  void exclusiveJobWaitsForItsRoleWithoutBlockingYoungerJobs() {
    CompletableFuture<Boolean> exclusive =
        CompletableFuture.supplyAsync(
            () -> admission.runJob(new WriteJob(pool, "analyst"), 1, true, slowEnd::isDone),
            Thread::startVirtualThread);
    while (pool.getAvailableBytes() == 80 && !exclusive.isDone()) {
      Thread.onSpinWait();
    }
    assertThat(runJob("analyst", 0)).isTrue();
    slowEnd.complete(true);

    assertThat(exclusive.join()).isTrue();
  }

  private void revokeSlowJob() {
    slowJob.openAccount().reserveBytes(70, () -> {});
    assertThat(pool.openAccount().tryClaimBytes(20)).isTrue();
  }

  private boolean runJob(String roleName, long fragmentBytes) {
    return admission.runJob(new WriteJob(pool, roleName), fragmentBytes, false, () -> true);
  }

  private static void assertSqlState(ThrowingCallable action, SqlState expected) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.getSqlState()).isEqualTo(expected));
  }
}
