package dev.cohash.node.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** On one core, which a worker of the role "analyst" occupies until the test ends. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WriterSchedulerTest {
  private final MemoryPool pool = new MemoryPool(100);
  private final WriterScheduler scheduler = new WriterScheduler(1, pool);
  private final WriteJob slowJob = new WriteJob(pool, "analyst");
  private final CompletableFuture<Boolean> slowEnd = new CompletableFuture<>();

  @BeforeEach
  void startSlowWorker() {
    var _ = scheduler.startWorker(slowJob, slowEnd::join);
  }

  @AfterEach
  void stopSlowWorker() {
    slowEnd.complete(true);
    scheduler.close();
  }

  @Test
  void shortJobOfTheSameRoleRunsBesideASlowOne() {
    assertThat(runWorker(new WriteJob(pool, "analyst"))).isEqualTo(1);
  }

  @Test
  void onlyAnotherRoleStartsWhileMemoryIsShort() {
    MemoryAccount memory = slowJob.openAccount();
    memory.reserveBytes(90, () -> {});
    CompletableFuture<Integer> sameRole =
        CompletableFuture.supplyAsync(
            () -> runWorker(new WriteJob(pool, "analyst")), Thread::startVirtualThread);

    assertThat(runWorker(new WriteJob(pool, "feed"))).isEqualTo(1);
    assertThat(sameRole).isNotDone();

    memory.close();
    assertThat(sameRole.join()).isEqualTo(1);
  }

  @Test
  void revocationFailsAJobThatWaitsForAWorker() {
    slowJob.openAccount().reserveBytes(90, () -> {});
    CompletableFuture<Integer> secondWorker =
        CompletableFuture.supplyAsync(() -> runWorker(slowJob), Thread::startVirtualThread);

    assertThat(pool.openAccount().tryClaimBytes(20)).isTrue();

    assertThatThrownBy(secondWorker::join)
        .cause()
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED))
        .hasMessageContaining("role \"analyst\"");
  }

  private int runWorker(WriteJob job) {
    return scheduler.startWorker(job, () -> 1).join();
  }
}
